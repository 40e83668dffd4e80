# An auditor's review of keys, policy and disclosure

This model-written review, independent of the code's development, compared it with promises P1 to P8, and tried each suspicion with
ordinary input, in process or on a cluster of three silos. The review began at commit `0a5d89c`. All probes are
model-written and were chosen to be difficult, so their counts are not error rates.

## Fixed

Each has a regression test.

| Severity | Finding | Cause and fix |
|---|---|---|
| High | 6 of 13 narratives sent the victim's name or home address to every member. | A victim was recognized only by a role word or as a clause's subject. It is now also the object of a deception, or the owner of what was taken. 1 of 13 remains. |
| High | 28 of 86 sentences quoted a secret, a condition or a filing: `used X as her password`, `changed from X to Y`, `"password": "X"`, `user / X`, a URL's password, `SAR2026-114`, `SARFiled=Y`. | A password was found only by the words between it and its label. It is now also found by its shape, anywhere in the label's clause. 8 of 86 remain. |
| High | With `sar = "exclude"`, `SAR_2026_114_narrative.txt` was quoted as a case note. | Only columns could mark a SAR. The path of a file that is one document now does too. |
| Medium | A pasted table of 2,900 small numbers became about 70 card subjects. It was refused, or spent the lookup budget. | Some windows of any long digit stream pass a card's checks. In a table, a card now needs its usual layout. |
| Medium | One approval without its key share blocked a key rotation at a coordinator, although enough others had signed. | The signature does not cover the share, and the coordinator kept the first copy unchecked. It now checks the share's digest. |
| Low | `Paralegal.324343@Mail.Example` withheld its sentence, so the address was not found. | A mailbox name is no longer a cue. A term that names a topic, as in `subpoenas@`, still withholds. |

The first password rule took every such token in the label's sentence, and masked `jdoe77` in `Password reset, then Zelle to
jdoe77`, which is what an investigator searches for. The label now ends at a conjunction, another label or a proper noun. Even the
wider rule added no mask to the CFPB complaints or the robocall transcripts; the changed SAR terms withheld one more sentence.

## Remaining

| Severity | Finding | What would close it |
|---|---|---|
| High | A party with no stated role is sent. Of 10 further narratives that name a victim without a role word, 10 sent the victim before the fix and 4 after it (`June Halloran sent four wires`, `impersonated Frank Castellano`). They were written after the rule, so 4 is optimistic. | More verbs will not converge. Withhold a narrative's person unless the text makes that person a counterparty, at a cost in recall. |
| Medium | A SAR batch's subjects are quoted as `Name; phone; ID ***.` At a member that imports no table with party columns, only SARs have that layout. | Quote no structured fields, or use `sar = "exclude"`. |
| Medium | A `match_only` silo does not search a phrase, but confirms the same words, in order and free of a lookup charge, as a `name`, `identifier`, `account`, `phone` or `address` beside a known account. | Any words can be a company's name, so only a charge for misses would bound it. |
| Medium | Still quoted: a secret that is described and not labelled (`the four digits she uses at the ATM`), a password that starts with a word such as `correct`, `MS`, a drug's name, a Medicare number with letters, `We submitted the 111`. | A fitted model, as for topics. |
| Low | Investigator IDs are compared exactly, so a gateway's credential can ask as `Bob` after `bob` is revoked. | Such a credential can name anyone; revoke it by its public key. |
| Low, read only | Only the asker's SDK checks the purpose, so a changed client can put any text into members' logs. A table or mail file is not marked by its path. | |

## What held

- 292 uncharged queries, of every part kind and as patterns, for masked cards, SSNs, a passport, secrets, a diagnosis and a withheld
  sentence's parties: none matched on those values.
- P7: for four restricted statements and six queries, every field of a silo's reply equals that of the corpus without the withheld text.
  The first comparison differed, wrongly: the next sentence (`He withdrew it`) was withheld too, as a back reference.
- On the cluster, the four Zoom transcripts, three SAR tables and a `DoNotShare` row leaked nothing, and a silo with only its SARs as
  `match_only` did not start.
- A colleague who names an `owner`, another member and another member's auditor cannot fetch an answer. An auditor lists only its own
  member's answers and cannot ask. Revocation ends a shared fetch and a listing at once.
- 11 of 11 purposes with a name, a secret or a restricted topic were refused.
- Reading found no fault in key succession, share release, freshness, second answers, blocks or retirement.

A wrong guess: `Venn` is sent after `We filed a SAR on Tobias Venn. Venn received wires`. It is no leak, because the second sentence
alone sends it too.

## Reproductions of the faults of 0.1.0

Nine of ten scripts passed at `0a5d89c`: a bit flip in the catalog and in a segment, both checkpoint faults, a corrupt store, idle
connections, a large ledger, lost imports, and a padded ID in a retraction list. The overload script failed twice, because its question is the
table above. After that fix it passed, with 111, 214, 226, 231 and 216 answers in 20 s at 2, 8, 32, 128 and 300 concurrent
questions, and no refusal of the colleague (3 silos of 100 documents, 32 busy cores, one run).

# The second review, before 0.3.0

Another model-written review began at `4ee7bb6`, by the same method. Its cluster had three silos, of which one excluded SARs and one was
`match_only`. The probes again aim at suspected weaknesses, and the later runs follow fixes for those same probes.

| Probes | Failed at first | After the fixes |
|---|---|---|
| 61 text probes of the faults of 0.2.0 | 2 | 0 |
| 77 file and list probes of those faults | 0, but 2 ran wrongly without `sar = "exclude"` | 0 |
| 13 reproduction scripts | 0 | Not repeated |
| 179 new texts and questions | 11 | 2 |
| 80 new files | 37 | 7 |

## Findings

| Severity | Finding | Cause and fix |
|---|---|---|
| High | `Who has seen our SAR subject Oren Talwick?` sent every member two names: `SAR` and his. 0.2.0 did so for `SAR subject Oren Talwick DOB 3/2/1971`. 10 of 22 such questions sent the topic. | A restricted sentence's subjects are sent if the question has no others, and the topic's capitalized name read as one. Its words and number are now in no subject. The cost: `SAR Logistics LLC` needs a typed query. |
| High | A PIN that the agent read back was quoted, as was the second of two passports. A repeated password became a pattern word. | Only the value next to a label was masked. A mask now extends to repetitions and list items. On 10,000 complaints that took 0.1% of the disclosure time. |
| High | `--type call_transcript` on a directory removed the marking of its `SARs/` subdirectory. | See the decisions. |
| High | `FinCEN111.csv`, a text file headed `Suspicious Activity Report`, a sheet's privileged footer and `Access Level: Restricted` marked nothing. | Splitting at case changes gave `Fin CEN`, text files and sheet footers had no legends, and few column names counted. |
| High | `retract --from-file` read the hidden rows of a filtered workbook, and a retraction is permanent. | Such a list is refused. |
| Medium | A later page confirmed a guessed phrase with no row in that record's log. | A hit on page 1 moves another subject's record to page 2, and only that one was logged. A later page now logs each subject's best record as `skipped`. |
| Medium | `Non-SAR`, `Not restricted` and `Account Type: Restricted savings` hid their records silently. | They no longer mark, and an import counts each file's restricted records. |
| Medium | `The account opened with her SSN was 61720394` and `got the OTP and sent the money to 61720394` were silent all-clears. | A sensitive label reached every value of its clause. It now leaves the sentence's subject and a payment's destination. |
| Medium | One burst of 4,000 fetches had 634 refused, and one of 5,000 questions 2,331; 0.2.0 answered all (2 cores, one run). | A held call has the same deadline as any other. Fetches now wait before it starts. Questions are still refused, by design. |
| Low | A victim's SSN was sent if the question repeated it without hyphens. HTML text that was transparent, or hidden by `@media screen`, was quoted. | Fixed. |

## Decisions on imports

| Question | Options | Choice |
|---|---|---|
| Unused columns | Importing them would disclose customers whom members have relied on leaving out. Exit code 1 would fail nearly every export. | A notice names them, with exit code 0. |
| Hidden Excel cells | Reading them imports what a filter removed. Skipping them silently loses records. | Hidden rows and text columns are rejected. Hidden ID and marking columns are read. |
| `--type` against a path | Letting it override only the paths on the command line fails for `exports/*`. An error message even tells users to set it. | No option removes a path's marking, and a notice names the file. |
| Old records whose file is gone | Outdating all of them would empty every silo that deletes its JSON Lines exports. | Records that a surviving directory no longer holds are outdated, as for a vanished one. Those of a single CSV or JSON file stay searchable. |

A directory that was imported with `--column id=` or `text=` cannot be compared, because the ledger has no options. All of it is now outdated.

## Remaining

- `The person who asked for her password was Oren Talwick` masks `Oren`, and a device ID in that position is masked too.
- `Who has seen Ozempic scams?` searches only `scams`, and says so.
- With a daily limit of 5, any question with two subjects is refused, because its worst case is 6 passages.

## What held

- 540 queries joined a known account to 30 guesses under every part kind. Each match on a masked value cost a lookup, and none matched a secret or
  withheld text. The `match_only` silo confirmed no free text but words in title case.
- Exclusions and conflicting qualifiers were charged. Six calls with one ID cost two passages. Ten finding references resolved to their documents.
- Shape-masked values were searched 250 times, and then reported as not searched.
- P7: a name in withheld, restricted or retracted text did not change another name's grade, while a disclosed one did.
- 3,000 malformed and oversized queries, of which 1,629 were valid, failed no silo.
- Reading found no fault in the decoder of plans, the waiver or the archives' identities. Keys and policy were read only where they had changed.

## The follow-up

The findings that this review had left were fixed afterwards, each with a test.

| Finding | Options | Choice |
|---|---|---|
| `SAR Flag`, `Source System: SAR` and `is_sar` beside a stated type marked nothing. | A flag may mean only that the note's case led to a SAR, but that cannot be told from its name. | A set flag makes a SAR. A SAR number beside a stated type is still a cross-reference. |
| A legend below a table's rows marked nothing. | Rows stream to the silo. Buffering a table has no bound, and a spool would put plaintext on another disk. | The file's end is read first: a seek, or a second decompression. A sheet is read twice only if one of its last ten rows has a single value. A pipe cannot be, so its legend is rejected. |
| A credit union's `Share` column restricted every row. | Ignoring the name would release rows that `Share: N` restricted in 0.2.0. | A suffix or product is no marking. `0` and an empty cell have both readings, and still restrict. |
| A formula without a saved result was an empty cell. | Evaluating formulas needs a spreadsheet engine. | Its row is rejected, unless the column is unused. A `0` in a workbook that requests recalculation counts as no result. |
| `59283746` missed a masked `059283746`. | Indexing it uncharged would let anyone guess SSNs that start with 0. | Numbers of 7 and 8 digits are optional lookups. In `benchmarks.disclosure.lookup_day`, the share that is reported as not searched stays 0% at 200 questions an investigator, and rises from 7.9% to 21.4% at 1,000 and from 31.7% to 46.1% at 3,840. |
| A later page logged only each subject's best record. | Charging earlier pages again would make ten pages cost 55. | All records of earlier pages are logged as `skipped`, free. |
| Old records of a deleted CSV or JSON file stayed searchable. | Outdating all of them empties ordinary silos. A lost SAR marking leaks only where SARs are excluded. | Those with a trace of a marking in their own fields are outdated, and all of an import if a quarter have one. That share is a judgement, not fitted. A marked record without a trace stays searchable. |

Flag columns broke an assumption of the upgrade, that a flat file's lost marking is on its first 2,000 rows. It now reads every surviving file whole.

A question that was only a table and a request also sent the table's SSN. A request that names its own subject now narrows such a text, as it does a narrative.

# The third review: the last changes of 0.3.0

This model-written review read the source changes from `ee38c6a` to `923a5fd`. Its 62 texts and questions ran in process, on the code of both
`ee38c6a` and the changes. They aim at suspected weaknesses, so their counts are not error rates. Nothing ran on a cluster.

## Findings

| Severity | Finding | Cause and state |
|---|---|---|
| High | `Who has seen account 483920?` matched `She changed her PIN to ****`, and so confirmed the PIN for one lookup. 18 such sentences matched, and none at `ee38c6a`. | Five or six digits after `to`, `from` or `at` counted as a possible account. Fixed, with a test: they must follow `for` or `on`, and none of the 18 matches. The cost: `The PIN was used to drain funds from 483920` is again missed without notice. |
| Medium | A lookup still confirms `swapped her old PIN for 483920`, and a labelled PIN that the record repeats after `PIN for`. Both are new. So it does `changed her PIN to 48392017`, as before. | Open. A preposition cannot decide these. The scanner's verbs of change, and the record's other masks, could make the mask certain. |
| Low | `Our customer Ponzi was scammed` sends `ponzi` as a pattern word, which `ee38c6a` withheld. `Maria Ponzi` and `Mrs. Ponzi` are withheld. | Open. A typology's name is dropped as a name before roles are read. The word is in the previewed pattern, so P8 holds. |
| Low | `msgspec.structs.asdict(answer)` raises `TypeError`. | `Answer` became a dataclass. The docs of 0.2.0 do not mention msgspec. `to_json`, `msgspec.json.encode` and pickling work. |
| Low, read only | The address terms and the PIN rule changed, but `ANALYZER_VERSION` is still 10. | 0.2.0 has version 9, so only a silo that an unreleased build imported must be imported again. |

## What held

- The new keys for last four digits and untyped streets reached no masked PIN, code or SSN, and no withheld sentence (8 probes).
- A victim's `Box`, `POB` or `PO Drawer` address is withheld. `ee38c6a` sent parts of all three.
- By reading: the smaller ledger entries apply only to opening records, so their size reveals no hit, and no limit depends on the delayed
  appends of names. A store syncs tree nodes before it refers to them, and writes a snapshot only after its last step. A recovering store's copies
  are not delayed. The citations' single sort key stays below 2^56 at 3,000 members.
- No key or policy code changed, except that the enclave image omits unused modules of MPyC.

## Changed tests

None was deleted, and each replacement is as strict.

| Test | Change | Check |
|---|---|---|
| Lost attempts of one call | Expects `1 + MAX_WAIVER_COUNT`, which is 4, instead of 5 | Still an equality, now with the silo's constant. A fifth attempt would be charged again. It fails with a client limit of 3 or 5. |
| BM25's reference score | b is 0.5 instead of 0.75 | It follows the product, with the same tolerance. |
| Documented answer fields | `__annotations__` instead of `__struct_fields__` | The same fields. |
| Three tests of the load generator's grading | `dataclasses.replace` | The same assertions. |
| `StoreGroup` | One shared policy chain | No assertion changed. |

# The fourth review: secrets, receipts and the smaller parser

This model-written review read the source changes from `3a7113f` to `68ee5c5`. It ran 190 records and 619 questions in process, on the code
of both `232aa4a` and the changes. They aim at suspected weaknesses, so their counts are not error rates. Nothing ran on a cluster.

## Findings

| Severity | Finding | Cause and state |
|---|---|---|
| High | A narrative sends the customer of `A member named X transferred her savings to Y`. Of 108 narratives, 26 sent a name that is no party's, and 11 at `232aa4a`. | The simplification deleted the weight of `a` before a customer's noun. Fixed, with a test. 13 remain, such as `Officer X took the police report` and `Y called X and told her to buy gift cards`. |
| High | `usc2019@mail.example or 5501288170` searches only the account, without notice. `SEC4471` and `Section 31 Holdings LLC` lose their subject too. | The shorter expression for legal citations consumes parts of identifiers. Fixed, with a test. |
| High | `Phone used for 2FA: 4155550134` and `The account with the compromised PIN is 483920174` are missed without notice. `232aa4a` found both. | A PIN could have 12 digits, but the notice covers 8. Fixed, with tests: only a direct statement, such as `Her PIN is 4839201745`, makes so long a number a PIN. `The account whose password was reset is 483920174` is found too. |
| High | `got the OTP then wired $9,000 to beneficiary 48392017` and `PIN reset for member 48392017` are no longer found. | Up to 8 digits near a secret's label left the index. Fixed, with tests: an owner's noun is the number's [own label](masked-values.md#owners-replacements-and-long-pins). A screening now has a row for the notice. |
| Medium | 20 of 50 secrets are quoted or confirmed, all as before: `PIN changed from 4839 to 771204`, `Old PIN 4839, new 7712`, `mPIN 483920`, `PIN# 483920174`. | Most are a label's second value, or have an unknown label or separator. These kinds are fixed, with tests. The 50 were not run again, and [some leaks remain](masked-values.md#owners-replacements-and-long-pins). |
| Medium | `this lavozak pattern: ...` neither searches nor lists `lavozak`. | It is consumed as the request's frame. Fixed, with a test. |
| Medium | `Our customer ACH files were altered` searches only `altered`, and says so. `Victim: Romance Scam` is refused. | Any capitalized word after a withheld role was a name. The second is fixed, with a test. The first is open: `ACH` is still only listed. |
| High | A narrative in lower or upper case with `several phone calls over two weeks` sends `two weeks` as a subject, and every member with those words is a full match. | The score of parties could promote a run that is unlikely to be a name, and its refit promoted this one. Fixed, with a test. Other phrases are still sent, but less often. |
| Low | A repeat replaces the first answer although a first contributor now reports `policy_mismatch`. The answer lists that silo, so P3 holds. | The outcome stands both for a silo's refusal and for a removed member. Shown with `extends_answer` alone. Fixed in `ca38773`, with a test. |

## What held

- `swapped her old PIN for 483920`, a changed PIN of 8 digits and a password of an SSN's shape are no longer confirmed.
- P7: a withheld sentence that labels a number as a secret changed none of 15 answers.
- By reading: a receipt's policies are verified before export, and the cache of verified steps now covers the signatures. No other key, policy, attestation or ledger code changed.

## Changed tests

The checks of `3bd0829` were tried on 13 constructed histories.

| Test | Change | Check |
|---|---|---|
| `second_answers` | A repeat may omit a retracted document. | As P4 requires, and stricter than before. It fails if the document was not retracted or only later, if late replies omit it, or if no fault caused the repeat. |
| `late_replies` | The first answer may stand after a repeat. | It fails without a service fault, a contributor's outage or a second attempt. It was too lenient in time: outages that ended before the first answer also counted, as did an archive's. [Mostly fixed](#the-fourth-reviews-tests) in `5110600`. |
| Overload | The silos' CPU share falls until calls are shed. | Stricter: every phase must shed. |
| Two tests of accounts that are read as PINs | Not found, instead of found | They follow the documented change, and so encode the fourth finding. |
| Three PINs of 9 to 12 digits | Removed | They went with their rule. The docs now promise 8 digits. |
| A statement with a code | Its other words only rank. | It follows `docs/questions.md`. The test's input changed too. |

# The fifth review: the fixes of the fourth

This model-written review read the source changes from `68ee5c5` to `be9ab92`. It ran about 100 records and 40 questions in process, with the text and question code
of both commits. They aim at suspected weaknesses, so they give no error rate. It also repeated the fourth review's examples, and the states above are the result.

## Findings

All were open at `be9ab92`. *New* means that `68ee5c5` was right.

| Severity | Finding | Cause |
|---|---|---|
| High, new | The telephone in `{"action":"sendOtp","to":"415 555 0134"}`, the address in `resetPassword: mule77@mail.example` and the user in `ChangePassword: success from 203.0.113.9 by jdoe77x` are missed without notice. | An event's name in camel case is read as a secret's label. `send_otp` and `reset_password` already had this fault. |
| High, new | `Parcel PIN 1234567890` and the telephone in `asked to reset PIN 4155550134` are missed without notice. | A PIN can again have 12 digits, and the notice covers 8. |
| High, new | `plate 7USC123 or phone 415-555-0134` reports no match although a member holds the plate, and does not list it. `invoice 24CFR1182` is no subject either. | A legal citation no longer needs a separator. |
| High | `After defrauding our customer Ann Lee, Devon Pike fled. Who has seen him?` sends the customer, and only lists the suspect. | Not traced. |
| Medium, new | `Asked for her passcode, she told employee 48392017` is quoted and confirmed. `He asked for the OTP and she gave sender 48392017` is quoted. | An owner's noun can be an indirect object only if it has a determiner or names a speaker, like `customer`. |
| Medium | `Card and CVV: 4539148803436467, 123` and `Card 4539148803436467, 123, 12/27` quote the security code. So does `Card/CVV 4539 1488 0343 6468, 123`, which is new. The cards are masked. | The new case is a card without a checksum, which now ends at the comma. The others were not traced. |
| Medium | `newPin = 483920`, `NEWPIN=483920`, `PIN for member 48392017: 7316` and `We reset the PIN for member 48392017 and she chose 7316` quote the PIN. | A compound label needs camel case and no space. The last two have another number between the label and the PIN. |
| Low, new | `Check Devon Pike from account 5501288170 here.` lists the name as not searched. | The asker's introduction now accepts any words between `from` and `here`. |
| Low, new | A screening lists the asker's own silo as both `match` and `not_searched` for a short account. | The notice's row names every contributor. |

## What held

- Coarse scores, by reading: weights sum to at most 65,535, so the cutoff fits 16 bits and the shift is at most 8. Increments are rounded up and sums saturate, so no word with a score
  above the cutoff is skipped. The exact pass reads only its own tile, bitmaps are padded to whole tiles, and every path clears the tile.
- `python -m verification.kernels --seeds 9100 9106` passed, with bounds checks and guard pages. Vector accesses to the workspace have neither, and were only read.
- P7: in 30 records, a withheld sentence with a secret's label changed nothing that stayed indexed. A first probe reported 10 violations wrongly: the next sentence had been withheld too.
- A screening's row is the same whether a record masks the number or lacks it. Watches were only read, and their change has no test.
- By reading: a repeat replaces the first answer only if every earlier contributor replied again. No key, policy, attestation or ledger code changed.

## The fourth review's tests

| Test | Change | Check |
|---|---|---|
| `late_replies` (`5110600`) | The contributor must be down during `wait_for_missed`, and the fault must be a replica's or a coordinator's. | Of 10 constructed histories, the 2 valid ones pass and 7 invalid ones fail, among them an archive's outage and a contributor's early one. A replica's outage that ended before `wait_for_missed` still counts. That is right if it ended after the first answer, and slightly lenient otherwise. |
| The notice of a possible PIN (`05c0c03`) | It expects the subject's label, and the PIN in the reason. | As strict: still one notice, no match, and equal text with and without the secret. It also requires the screening's row, which the old code lacks. |

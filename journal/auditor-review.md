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

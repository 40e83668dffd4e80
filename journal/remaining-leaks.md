# A further attempt at each known leak of text

All cases here are model-written and model-labelled, by the author of the changes. Each *second* set was written before the code and run only after it, so it is no blind test.

## Mentioned words

The rules for secret words listed their wordings, and a new wording passed nearly always. So the default is reversed, as it was [for numbers](default-deny.md). In a sentence with a secret's label, or with a verb of signing in,
each rare noun or capitalized word is masked unless it has a role: a determiner, a party's preposition, a label, a noun or verb after it, or another word of a name. One occurrence with a role shows all others.

That is no proof, so the word is [masked and searchable](masked-names.md). A guess confirms it, where anyone could read it before. A mask that no lookup finds would lose every lone name and brand beside a password.

| Secrets that are quoted | Before | After |
|---|---|---|
| 20 with a label, which guided the rule | 19 | 0 |
| 25 with a label, second set | 22 | 3 |
| 10 without one, which guided the rule | 10 | 1 |
| 15 without one, second set | 14 | 8 |

It masks 2 of 25,090 words in notes, 27 of 1.2 million in complaints and none of 84,529 in robocalls. The first version, which read only the two adjacent words' classes, masked 16, 334 and 13.
No holder of 25 parties beside a label changed its grade. A second check, of 22 subjects in 8 sentences, found that code words and phrases were lost, because their spelling was compared with the masked text.
That comparison now restores the masked words whose terms were asked, and all 176 grades equal the earlier ones.

A date is masked if it is entered in such a sentence (`unlocks it with 04-11-62`): 3 of 5 such secrets. Masking every date without a preposition of time hid all 5, and 6 birth dates among the 29 dates of the notes.

Analysis takes 118 to 128 µs for a note, from 95 to 119, and 361 to 406 for a complaint, from 347 to 369. One sentence with such a word takes 326 to 346, from 132 to 149. Each is three alternating runs on a busy machine.

## Threads below a footer

A lawyer's signature cannot decide, since the forwarded mails of closing and inheritance scams have one. One attempt, since reverted, used the sender's domain: the claim was a legend if a header or a signature shows a lawyer, in a message from the domain of the first sender or without an address.
A statement about advice did not count, because adding a withheld sentence would then remove a holder (P7).

| Mails with a stock claim | Confirmed before | After |
|---|---|---|
| 14 privileged threads, which guided the rule | 12 | 5 |
| 10 privileged threads, second set | 10 | 5 |
| 22 ordinary threads, 9 of them with another party's lawyer | 22 | 21 |

The lost holder is below the signature `Legal & Compliance Analyst`. What remains is outside counsel, a title that the topic model does not know, and a lawyer without any title, whose mail equals a colleague's.

A second author then wrote 24 `.eml` files with a scam's account below the claim, chosen to be hard. 0.5.0 keeps the account of all, and the rule withheld 15 without a notice.
The first sender of an inbound scam is the scammer, two parties can share `gmail.com`, and `Cc: legal@` or a footer's link `Legal` sufficed. In 3, a withheld line without a period passed for a signature, which broke P7.
No narrower rule is safe, because a mail that spoofs the member's counsel equals a real one. A false "no match" is worse than a confirmed guess in text that is never quoted.

## Questions with one name

A search describes its records as indefinite (`any checks payable to X`). The asker's own case is definite, or is compared with: `the caller who phoned X`, `losses like X's`. Such a name now requires a selection.

| Questions | Before | After |
|---|---|---|
| 20 about the asker's own victim, which guided the rule: sent at once | 16 | 0 |
| 15, second set: sent at once | 13 | 2 |
| 35 direct ones: need a selection | 0 | 3 |
| 1,383 direct ones of the benchmarks: need a selection | 0 | 0 |

The first version also prompted for questions about a fact, and lowered XQuAD's right first excerpts to 71.3%. It now needs a person's name or a word of a request. That leaves 2 more prompts in 612, and the same 74.0% as without the rule.

`Has anyone seen Mabel Thorsen?` is the same text for a victim and a suspect, so only a selection for every question could hold it back.

## What failed

| Issue | Attempt | Result |
|---|---|---|
| Indirect statements: 6 of 40 new, deliberately oblique ones pass | A threshold lower by 2 in log odds | 4 pass, and 1.35% of the notes' 3,039 sentences are withheld instead of 0.36%. The other 4 have no cue, so no threshold reaches them. |
| The same | A regression on all-MiniLM-L6-v2 embeddings of the package's examples, at the same 0.36% | Alone it passes 32, and at best 5 together with the present model, at 5 ms a sentence on a busy core |
| A name of ordinary words in a short question: 9 of 20 are sent as pattern words | Withholding the runs that a narrative withholds | 3 are sent, but 136 of 717 patterns lose words, and `payroll diversion` is refused |
| The same | Only after a party's preposition; only before a word such as `fund` | 5 are sent and 15 patterns lose words (`buy gold bars`); all 9 are sent and one does |
| A name in a password: 10 of 10 were confirmed, and now 5 | Taking any words before the preposition for the value, under every label | 2 are confirmed, and 2 of 12 holders are lost: `Code word: Tea with X` has the form of `Password: Sunflower for X` |
| A lone surname `Sar`: 10 of 10 holders are hidden, with a notice | Reading `Sar` as any other surname | All are found, and 150 of 214 restricted examples pass if they are written so |
| A list item makes a note a SAR: 6 of 6 | Taking the title for an item between two plain short lines | No note is a SAR, and 1 of 8 reports becomes a quoted note (`Internal`, the title, `Part I`) |
| A withheld edit gives a row without a key a new reference | Identifying 6,829 distinct notes and complaints by their disclosed text | 28 merge with another record, so one retraction would remove both. The rules' changes since 0.5.0 would give 49 a new ID, which no retraction blocks (P4). |

Two have no fix, because the same text has both meanings. A lone name in reply to a request for a password is found exactly if a guessed password is. And a guess of an unlisted eponym, or of a provider's name, is the lookup that finds a party of that name.

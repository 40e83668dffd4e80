# Unquoted text, columns and the choice of an excerpt

## Problem

A sentence was either withheld or quoted, and two kinds of text fit neither.

- **Text below a footer.** `This email is privileged and confidential` precedes both counsel's forwarded advice and an ordinary attachment. 161 lines of rules about
  signatures, headers and a footer's subject told them apart. Each of their fixes reopened the opposite bug, and four stayed open.
- **Run-on text.** The topic model misses a weak statement whose bounds it does not know. A lower threshold would withhold ordinary calls.

An excerpt had its own faults. In a model-written trial, 7 of 7 questions such as `What is the remaining balance on account ...?` cited the record and omitted the fact, without a mark.
And columns beside a row's text, which are now searched, must not be quoted merely because they are adjacent.

## Decision

Each sentence has flags in the forward index, and one kernel chooses an excerpt's sentences from a table of them.

| Rule | Why |
|---|---|
| The flags read only the form of what withholding leaves | If they read a score, "found, no excerpt" would suggest a SAR. So a stock claim now survives withholding. |
| A claim that is withheld all the same, as by a member's rule, withholds all later text | The text would otherwise lose its flag |
| Words below a claim are omitted from the index | A check at search time would have left their frequencies, features and ranking |
| Phrases, prefixes and ranges skip an unquoted sentence, and a phrase does not continue into one. A code word must lie between two spaces. | Repeated guesses would spell the sentence out. Exclusions use the same check. |
| Run-on text confirms a name of ordinary words, unless it has a stop word | A transcript has no capitals, so `blue harbor trading` would be a silent miss. A clause that is asked as a name still fails. |
| A footer covers a whole file, but only the text below it in a mail | A file's footer is stored last. Covering the text above in mails would unquote all mail of a bank with such a footer. |
| Each column is withheld by itself, and masked together with the text | After `We filed a SAR.`, the line `Account: ...` would count as a continuation, and its holder be lost. A PIN that a column repeats needs the text. |
| A row without remaining text loses its columns | An excerpt of columns alone would show that text was withheld |
| A label's words have terms of their own | They match no pattern, and a question's words can still choose a declared column |
| An omitted column has no mark | Every row would seem cut |

## Figures

The notes and statements are model-written.

| Input | 0.4.0 | Now |
|---|---|---|
| 64 restricted statements, each planted 3 times in complaints without punctuation | Not run | A marker word of 19 of 192 survives withholding, and none is quoted |
| Unquoted words: 1,747 notes; 857 robocalls; 6,000 complaints | | 0%; 3.9%; 8.6% |
| XQuAD, 12 silos, no word vectors: the answer is in the first excerpt | 85.7% | 86.0% |
| Listed recall on the seven sets of investigators' questions | 91.0 to 98.9% | No set is lower |

The share of mail below an outright claim was not measured, for lack of a bank's mail.

## What failed

- At first only `,;:.!?` counted as punctuation. That unquoted 10.9% of the complaints' words and edited prose with a parenthesis, and XQuAD fell to 84.9%. Brackets and quotation marks now count.
- The first expression for a claim matched across two footers (`confidential.` and `This transmission is privileged`), so the second became a legend.
- The topic model takes `Any unauthorized review, use or disclosure is prohibited` for a SAR's notice, and its back references then removed the thread. A footer's warning now withholds only itself.

An independent check compared 60 model-written footers with 0.4.0, in up to seven positions each, and found these.

| Fault | Cause | Now |
|---|---|---|
| Text below `This email is protected by the attorney-client privilege` was quoted, as in 0.4.0 | Only three phrases were legends, and a warning in the same sentence cancelled those | Any withheld, unhedged claim with a legal term is a legend |
| `The write-up that AML sent the government on account ... is privileged` could be found | A claim's sentence skipped the topic model unless it named a topic | It skips the model only without a concept of filing or counsel, and without a party beside a weaker concept |
| A name in the narrative below `Attached is the SAR narrative` and a footer was confirmed | See the rejected legend below | That claim is a legend. Deleting its text keeps P7, as for any back reference. |
| `... privileged; please advise the sender` lost its thread | A list of words, with `advise` and `attorney`, marked the sentence as legal advice | The list is deleted. A first attempt allowed only a footer's concepts, and rejected 6 of 7 further footers for words such as `notify`. |
| Text below `The contents are privileged. Any unauthorized disclosure is prohibited.` was quoted | The warning that made it a stock claim was withheld, and the next pass saw none | Warnings below a claim remain, unquoted |
| A file that ends with `This document is protected by the attorney-client privilege` was quoted, and one with a weaker claim was not | A legend covers only later text | A withheld claim about its file withholds all of it |
| A column with a footer was quoted | Claims were located before the columns were appended | Its own claim covers it |
| Notes with dashes and lists of accounts were unquoted | They have no commas | Dashes count as punctuation, and numbers are no words |
| An excerpt had a distant balance without `That figure is wrong` | Only the main sentence brought the next one | Each chosen sentence does, before any context |

## Rejected without a trial

- **Blanking unquoted text in the stored record.** It would stop every text check at once, and so also those of names in lower case and of handles.
- **A notice on every phrase.** Nearly every silo has some unquoted text, so it would say nothing.
- **A legend after any earlier statement on legal advice.** It would lose the holders in each such thread, so it applies only if the statement announces an attachment.

## Tests that changed

Tests that expected text below a stock claim to be withheld now expect it never to be quoted. A guessed name or account in it is confirmed, even in a lawyer's thread.
A bare legend, and a claim of attorney-client privilege or work product, still withhold it.

Without a footer, the attachment that `Attached is the SAR narrative` announces was quoted, as in 0.4.0. The stored text does not show where a mail's body ends, so everything
below such a sentence is now withheld, in mails only. That also hides the rest of that body. Marking the attachment in the reader would keep it, but splits the stored document and changes its ID.

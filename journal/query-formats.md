# Plan, reply and record formats

## Problem

At `28f1b5c` the enclave parsed the question, and sent term hashes in the question's order, with its words beside them.

- 38 of 104 investigators' questions got a right answer, and the asker could not see how a question was read.
- Every silo could read a pasted narrative, and invert the hash of an SSN.
- The image had 14,141 project lines, 6,200 of them English rules. Each edit of a word list needed a vote, and all silos had to change analyzer together.
- A query cost 613 KB of plans and replies at 120 silos, and a saved answer 21 KB, about 90% of it padding.

Grades, pages, late replies, lookup budgets and smaller frames all touch the same three formats, so they were designed together.

## Plans: text, not hashes

| Option | Verdict |
|---|---|
| The client sends hashes | A client could look up terms that the audit record does not show, such as a masked value under an account's label. |
| The enclave hashes typed parts | It needs the stemmer and every identifier's normalization, so the analyzer stays measured. Silos need a name's text anyway to expand it, and a word's text for its vector. |
| **The enclave forwards typed parts and sorted words** | Chosen. Each silo normalizes with its own analyzer and applies its own rule for masked values. Silos with different analyzers answer together. |

The cost: a silo that does not hold a high-entropy subject, such as a wallet address, now reads it, where a hash hid it. Hashes never
hid account numbers, telephones or names, which can be enumerated. The preview shows the asker exactly these values.
Each silo also repeats the normalization.

## Replies

Size classes follow the numbers of terms (8, 32) and subjects (0, 4, 16, 64). The passages of a query share one text slot: 704 bytes for a
pattern, and 512 for each passage of a subject lookup. The silo writes finished excerpts, so the enclave reads no sentence.

Compressing the slot would save about 300 bytes a reply, but costs a compressor call in every silo for every query, and the enclave would
parse a member's compressed bytes. Plain slots were calculated to stay under 200 KB a query, so they were kept.

The silo grades its own subject matches. Rarity needs tables of name frequencies, which would otherwise be measured, or be supplied by
a client that could call `James Smith` rare to get excerpts. A silo that lies about a grade changes only its own, as it could by lying about a spelling.

## Records

Format 1 stored the wording as segments, and was padded to the worst case. Format 2 stores only facts, compressed inside a fixed slot.
The wording is a function of the format's version at the member, which a test pins. The grades of all members are stored uncompressed,
so an overflow can drop details but never a member.

### Fitting the slot

The first version halved the surplus and compressed again until it fitted. That looked cheap on small silos. On 120 machines with 72M
documents, py-spy put 25% of an aggregator's samples in zlib and 9% in reading every cited text. The selection now starts
from estimated sizes, and compares only the best 40 texts. On 200 recorded queries of 120 small silos, on a busy machine:

| Variant | Compressions an answer | µs an answer, three runs | Citations; excerpts kept |
|---|---|---|---|
| Halving | 1.60 | 2,095, 1,089, 1,209 | 27.7; 6.2 |
| Typical sizes | 1.00 | 987, 951, 1,004 | 26.5; 6.0 |
| The same with a smaller zlib window | 1.00 | 976, 818, 891 | 26.5; 6.0 |
| **Low estimates, with that window** | 1.07 | 1,141, 978, 952 | 27.4; 6.3 |

Typical sizes were faster, but dropped citations that would have fitted.

## Record format 3

Five changes after 0.2.0 needed the plan, the reply or the record, so they were again designed together.

### A reference for every held subject

A silo releases three passages, but reports up to 64 subjects. A screening asked again for the uncited ones, which told every
silo which subjects had matched. Sizes below are calculated for 120 members; an answer with up to four subjects took 7.2 KB.

| Option | Stored bytes for 4; 16; 64 subjects | Verdict |
|---|---|---|
| A document's reference in each cell | 5,760; 23,040; 92,160 | Random bytes do not compress, and the slot must hold the worst case. At 2,700 members the smallest is 130 KB. |
| The same among the compressed details | 0 | A full slot drops references, so one member could crowd out another. |
| The client's call ID and the subject's index | 16 | Two attempts of a call can find different records, and a client can repeat an ID on purpose. |
| **A key that the aggregator draws for the batch, and the query's and subject's indexes** | 15 | Chosen. The key starts with the batch's time, so the silo reads one part of its release log. |

The cost: such a reference resolves only while the member keeps that release log, and two answers give one record different references.

### Omissions

`Grade.NOT_SEARCHED` had one cause, and excluded a match. There are now three: the disclosure mode, a subject's work limit, and masked values
that were left out. The last two can accompany a match. A reason among the compressed details could be dropped, and would then read as an
all-clear. So each subject has a second uncompressed column of two bits a member, which adds 120 bytes for up to four subjects.

### Plans

| Field | Why |
|---|---|
| `cues` | A second sorted set, because the silo also needs the best passage for the asker's own words. One merged set would have hidden which words those are, but the glossary is public, so a silo could subtract them anyway. |
| `searches_masked_values` | A screening of 10,000 accounts must not spend the day's lookups unasked. |
| `imported_since` | A watch filtered by the record's own date, and so missed back-dated imports. |
| `call_ids`, in the batch | Lets a silo waive the charge for a repeated attempt. |

Hashes from the client were rejected again. They would save the silo's normalization, but a forged one probes a masked value without a charge.

The new fields of a query are absent unless set, so an answer of format 2 prints the same bytes as before.

# Compact replies

## Problem

A *cell* is one silo's reply to one query. At 2,700 members and 1,000 queries/s, 100 bytes of a cell are 270 MB/s on each of two hops. A cell had 1,866 bytes on the national mix,
nearly all of them zeros: room for three excerpts and four subjects. Its plan had about 300. The reply was also one record of columns, which a leaf could not split.

All figures are from one recording (`benchmarks.reply_recording`): 2,700 real silos of 500 to 2,000 documents, and 256 queries of the national mix, on a busy machine.
It has eight narratives, where the mix has five on average.

## Bytes

Cells are now self-contained and in query order, so a leaf's split is two slices. Each row adds one change to the row above.

| Change | A lookup | The mix |
|---|---|---|
| Before | 1,961 | 1,866 |
| Size classes for one subject, no words, words that only rank, and cues | 1,653 | 1,610 |
| One excerpt of 160 bytes, which shares its area with the unused slots and the spelling | 193 | 272 |
| **Full excerpts for the 64 largest members**, averaged over all | **228** | **303** |

With the mix's 2% of narratives, that is about 290. Up to 256 members, all keep full excerpts. Their replies grow by an *extension*, so the cells have one layout.

Plans are padded for each section, to the sum of their classes' capacities, and no longer each to 256 bytes or more. A query takes 153 bytes with its call ID and page key, of which 126 are content.
The host can now tell a lone lookup from a lone pattern, and a plan of over 96 bytes from a shorter one.

**The code.** 77 bytes start no UTF-8 character, and each now stands for a fragment of English. Any UTF-8 is its own code, so no text grows and full excerpts need no flag. The root decodes with one `str.translate`, and only what it quotes.

| On 240 bytes of complaints outside the training (`experiments/excerpt_fragments.py`) | Ratio |
|---|---|
| zstd | 1.42 |
| **77 fragments** | **1.64** |
| zstd with a dictionary of 4 KiB; 64 KiB | 2.06; 2.52 |

A dictionary would save a further 20 to 35% of the text, or about 30 to 55 bytes. It would hold pieces of its training texts inside the enclave's image, and its ratio on a bank's notes is unknown. It was not built.

**Cuts.** A sentence has up to 500 bytes, so whole sentences would often give no excerpt. The silo cuts between words, around the longest match of the subject or of a term, and marks the cut. With every member compact, 25% of 1,044 subject excerpts
and 47% of 2,176 pattern excerpts ended inside a sentence, mostly the one after the match. The generated pseudo-words compress badly. As many excerpts had the subject's value, or a word of the question, as with full ones.

**Not done.** References that derive from the query ID would save up to 36 bytes, but watches and investigators recognize a record by its reference. Half as many large members would save 17 bytes, and 128 bytes of text 32.
A reserve of 16 bytes for a further subject's spelling, in place of 48, would save 10. A tag's score for each pattern passage will cost 0.4.

## Slots or a pool

`experiments/excerpt_pool.py` sends a small member's cells without text, and one pool for each section. Subjects fill it first, and then patterns by the member's own run of the model. *Requested* is the share of up to ten random holders of each answer that `excerpt_silos` got quoted.
All designs gave the same grades.

| Design | Bytes | Excerpts: subjects; patterns | Their mean characters | Answers that lost all | Requested, % |
|---|---|---|---|---|---|
| Full excerpts for all | 1,610 | 530; 182 | 645; 657 | 0 | 99.8; 99.1 |
| **Slots** | **303** | 536; 232 | 267; 223 | 0 | 99.8; 98.7 |
| Pool of 64 bytes a query, 4 queries | 218 | 471; 230 | 213; 228 | 3 | 86.8; 86.7 |
| 32 bytes, 4 queries | 187 | 128; 80 | 291; 467 | 62 | 23.7; 5.6 |
| 64 bytes, 16 queries | 218 | 536; 232 | 267; 223 | 0 | 99.8; 98.7 |
| 32 bytes, 16 queries | 187 | 471; 232 | 213; 223 | 3 | 86.9; 96.1 |
| 32 bytes, 64 queries | 187 | 536; 232 | 267; 223 | 0 | 99.8; 98.7 |

A pool saves 28 to 38%, but only in sections of 16 queries or more, and a root's have 2 to 16. One pool for a silo's whole batch cannot be split into frames of fixed size without giving each root all of it.
And a member that fills a pool with its own hits sees one of its excerpts vanish exactly when another member's query hits. So the slots stay. They also give a pattern more excerpts than before, because ten long ones did not fit in the record.

**A wrong guess:** that a silo's first passage is the one that the enclave lists. For 8% of the pattern holders only a later one is, and they had no excerpt, with full excerpts too. No local score chose much better:
the first slot was listed for 92% of the holders, the best mix of the features for 93%, and the model on the silo's own statistics for 58%. `excerpt_silos` now also cites the first passage, as possible, which raised *requested* from 87 to 99%.

## A silo's cost

Packing a cell takes 0.26 µs. On a silo of 2,000 documents, in batches of 64, a search took 9.3 to 9.6 µs a query with full excerpts, and 9.7 to 12.6 with compact ones. Reading a hit's role is 0.5 to 0.8 of either.

## Composition

A root reads six bytes of each cell, and the rest only of a pattern's cells and of those with a subject. Words that only rank are scored for the holders alone, and not at all for one holder.
These changes and the smaller copy were not timed apart. On the same replies, all 256 queries had the same grades as before, and the 221 without a graded pattern had identical findings.

| CPU µs a query, with the copy of its replies (`benchmarks.composition`; three alternating runs) | Batches of 2 | 4 | 16 |
|---|---|---|---|
| 2,700 silos, before | 2,382, 3,264, 3,349 | 2,555, 3,187, 3,330 | 2,312, 2,819, 2,946 |
| **2,700 silos** | 1,288, 1,397, 1,368 | 978, 1,147, 1,174 | 765, 996, 1,169 |
| 120 silos, before | 597, 564, 698 | 448, 426, 529 | 297, 275, 327 |
| **120 silos** | 373, 453, 548 | 347, 346, 417 | 235, 235, 261 |

The roofline is zeroing and copying 0.8 MB, about 0.17 ms. A pattern takes 3.5 to 6 ms, which is over half of the mix's time, and its profile is flat: the model is under a tenth of it. Bitmaps of terms in its rules were worth about 6% by that profile.
A batch's fixed cost is about 0.4 ms of numpy calls. At one core for each 1,000 queries/s, composition was left there.

Somebody is always late, so nearly every query also gets a second answer. The check that it adds a contributor built sets of names; as arrays it takes 12 µs and not 260. A batch's refusals take 20 µs and not 143,
since numpy no longer widens the outcomes for an enumeration or sums short rows. A second answer still composes its whole batch again.

A small batch's composition is padded to a multiple of 5 ms. At this size a pattern takes about that long, so whether it has many holders can move it to the next multiple. That was not measured from outside.

## The record

A lookup's record at 2,700 members shrank from 17 to 13 KB with its size class, by calculation. Its details hold about 270 citations. Every further holder now gets a citation that the client derives: the query ID and a subject, or the slot of its best passage.
The silo resolves both from its release log. The slots take half a byte for each member, and only in a pattern's record. One byte for all that a member says about one subject would save another 3.4 KB; the stores did not need it.

## The order of a pattern's members

`experiments/pattern_order.py`, at 120 members of 1,000 passages. Cells are recall at 5, recall at 10 and mean average precision, with model-labelled records.

| Within a grade | `unseen` | Set `h` |
|---|---|---|
| BM25 | 48.8, 51.2, 40.3 | 54.4, 55.6, 44.1 |
| Log odds | 50.0, 52.5, 46.7 | 57.8, 58.9, 53.0 |
| **The exact phrase by BM25, then log odds** | 50.0, 52.5, 46.7 | 57.8, 58.9, 51.0 |

Log odds alone put a record with many cues before one that names the scheme, and a passing mention in a long record before a short record on the subject. Recall at 10 hardly moves, because an answer lists only the members above the model's threshold. A longer ranked list needs a lower one.

# Rescoring on one scale, and the size of a record

A silo's own scores are neither comparable nor trustworthy, so the enclave recomputes BM25 from term counts. Figures
are nDCG@10 on SciFact's tuning half over 120 random / topical silos. One central index scores 0.701.

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Cap the largest silo's statistics at the second largest | 0.696 / 0.685 | 0.695 / 0.683 | Yes: it bounds a dishonest silo |
| Add 300 pseudo-passages | 0.695 / 0.683 | 0.695 / 0.685 | Yes: tiny consortia need it |
| Add 0.25 times the best sentence's coverage | 0.695 / 0.683 | 0.701 / 0.685 | Yes, as 0.2 |
| Add a bonus for adjacent question terms in one sentence | 0.708 / 0.689 | 0.703 / 0.686 | No |
| k1 1.0, b 0.6 instead of 1.2, 0.75 | 0.704 / 0.688 | 0.704 / 0.684 | No |
| Add 0.1 times the silo's mean score | 0.709 / 0.691 | 0.706 / 0.694 | No |

Most of the topical loss is the limit of three passages a silo: 3, 4, 5 and 10 passages gave 0.684, 0.690, 0.691
and 0.698. The default stays at three, because each passage is a disclosure and is charged to the daily limit.

## Which passages a silo releases

The guess was that local IDF hurts topical silos, and that smoothing would help. It did not. The real fault was that
a narrative's routine words filled the top three. Narrative figures are member R-precision, with squared weights in
the enclave.

| Silo weight | Topical nDCG | Scheme narratives | Among complaints | Composites |
|---|---|---|---|---|
| IDF | 0.685 | 0.69 | 0.58 | 0.81 |
| IDF with 3,000 pseudo-passages | 0.680 | 0.50 | 0.58 | 0.62 |
| **IDF squared** | 0.685 | 0.98 | 0.67 | 0.91 |

## Order, excerpts and size

Citations are numbered by score alone, and only the choice of excerpts is spread over members, so spreading costs
no nDCG.

The first record stored each member's markers as text, and had a bound of about 19 KB at 120 silos. A worst-case
test showed that the bound was wrong: it omitted the sources of near-duplicates. Storing citation lists as numbers
and holders as bitmaps gave a correct bound of 16,696 bytes.

With all silos matching, composing took 889-974 µs, mostly slicing 330 excerpts to find duplicates. Comparing only
excerpts whose length equals a quoted one, and splitting citation numbers with numpy, brought it to 459-622 µs.

# Hybrid retrieval, and why it was off by default

This entry describes an option of `28f1b5c`. [Word vectors](pattern-decision.md) replaced it, and [search-cost](search-cost.md) has what its removal lost.

Quality is nDCG@10 over central BM25 on SciFact's tuning half, at 120 silos. Cost is one run on one core, with one
silo of 100,000 generated documents, the numba engine and pattern questions.

| Model | Random silos | Topical silos | Import, documents/s | Search, CPU ms |
|---|---|---|---|---|
| None | 1.003 | 0.979 | 10,000 | 0.06 |
| `potion-base-8M` | 1.013 | 0.981 | 8,600 | 1.9 |
| `potion-retrieval-32M` | 1.020 | 1.002 | 6,900 | 5.5 |

Two points of nDCG cost 90 times the search CPU, and the exact scan grows with the silo. Turn it on, with
`potion-retrieval-32M`, for a small silo whose users care about the order of citations.

**Fusion in the silo.** Giving the third slot to a semantic hit whenever there was one lost the whole gain on topical
silos (0.978). Never doing so gave 0.999, doing so when it is more similar than the third lexical hit gave 0.996, and
requiring a margin of 0.1 cosine gave 1.002. So nearly all of the gain is reranking, which needs no scan. A
rerank-only mode would be the way to make hybrid retrieval affordable at millions of documents.

**Weight in the enclave.** Adding 0.3, 0.6, 1.0 and 1.5 times the cosine gave 1.002, 1.001, 0.997 and 0.980 on
topical silos. We use 0.4.

**Similarity does not decide matches.** The hope was that it would find schemes described in other words. Member
R-precision for those went only from 0.564 to 0.577, and for close descriptions from 0.918 to 0.961. The cosine is
also a silo's own claim, on a scale that depends on its model.

**Reranking in the silo** replaced the margin. A silo now takes 12 lexical candidates, and orders them and the semantic
hits by cosine minus 0.02 a rank. Over five clusterings, topical silos went from 1.001 to 1.009, with 1.005, 1.008 and
1.007 for penalties of 0.01, 0.04 and 0.08. Keeping the best lexical hit first costs 0.003, and we pay it because the
match decision is lexical. These simulations had no semantic hits. The cost is a second lexical search.

**That gain did not replicate.** On the held-out claims and one clustering, topical silos have 0.990 with reranking and
0.992 without; the standard error is 0.003 to 0.006. They had 0.995 before [the threshold for
claims](narrative-recall.md), which costs 0.004.

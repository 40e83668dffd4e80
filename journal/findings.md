# Charging every finding, and each call once

## Problem

Release 0.2.0 charged and logged only a reply's three citations, but the reply also said which of 64 subjects the silo held. Subjects
that each joined a known account to a guessed word so read a record for free, and `export-log --document` stayed empty. An exclusion
did the same by making a subject disappear. Meanwhile a call that the client retried was charged up to three times.

The independent checker had the same blind spot. It now ends each scenario with queries of several subjects, on three pages, with and
without an exclusion. In the scenario `limit-100`, 33 of those 36 cases fail against 0.2.0, and none does now.

## One list of findings

After the search, a kernel lists each (subject, record) that the reply reveals, 15 bytes each. The check for retractions, the charge,
the release record and the waiver all read that list, so they cannot disagree. A grade without a listed record fails the whole batch.

A later page still leaked: a right guess fills a slot of the first page, and so moves a known record to the second. That was charged, but
only against the known record. So the best record of each held subject that a page skips is now logged too, free of charge.

## The worst case

A refusal must not depend on the query's own hits, so a query needs the most that its plan can cost.

| Option | Result |
|---|---|
| Hold the worst case from admission until the charge | Not built. With a limit of 30, an eleventh concurrent query would be refused although all ten missed, and a retry would be refused for its first attempt's hold. |
| **Require it before the search, and again at the charge** | A refusal depends only on the plan, and on findings that were themselves charged and logged. |

The first bound was `top_k + 1` for each subject, since its best record might be uncited. With a limit of 10 and one crash's forfeit, a
narrative with two subjects then lost its quorum, in 20 of 20 cases of the scenario `limit-10`. A subject's cell now describes a cited
record whenever one has its top rank, and each slot covers another subject. So only subjects beyond `top_k` can cost an uncited record.

## Repeats

A digest of each query's plan and result would cost a call of `hashlib` for each query, and a hash in the kernel would let an asker
forge a collision. So the silo keeps each batch's plans, findings and excerpts for 10 s, and updates one dictionary of call IDs.
Only a query whose ID is already there gets objects, and is compared byte for byte.

- Either attempt can finish first, so whichever does pays, and a repeat's limit is checked only after its search.
- A payment counts the replies that rely on it, and is refunded only with the last. Otherwise a sent repeat of an unsent reply was free.
- A waived reply waits for the ledger to hold the charge that it relies on.
- A repeat searches shape-masked values exactly if its first attempt did, or the first attempt's own charge could change the result.

## Finding references

A reference holds its batch's key, whose time selects the log file, and whose random bytes are searched for in that file. An index
would cost a write for each batch. The reference is lost with the log, while a citation's resolves from the documents alone.

## Arrival times

A column in the segment was the plan. But a segment's file is complete before its commit, which in a bulk import can wait minutes for
earlier batches, and a watch that ran in between would never see those records. So the catalog stores the times, run-length encoded,
in the commit that names the segment. If that commit ends in a later second, the snapshot gets the later time and a second commit
records it. A crash between the two leaves the earlier second.

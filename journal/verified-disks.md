# Trusting no disk until it is verified

## Problem

Three reproductions against 0.1.0 had one cause: a checksum was checked once, or too late.

- A store with 3,000 flipped bits reported `ready` while its scrubber, at 3% duty, had yet to find them. Corrupting the
  three replicas in turn lost 69 of 30,000 answers. The simulation missed it because its own set-up code scrubbed a
  corrupt store before starting it, which production did not.
- A silo verified a segment at opening and then trusted the mapping. A flip turned "1,500 dollars" into "9,500", and a
  compaction gave that a valid checksum.
- SQLite has no checksums. A flip in the catalog's deletions revived one document and hid another.

## Stores

| Option | Result |
|---|---|
| Vote at once, and report `ready` after the scrub | Rejected on paper. With 5 slots, a recovering store can count the unverified one in its majority, so both become `ready` without a record that only a third holds. It needs a second kind of readiness in the protocol. |
| Verify before voting (chosen) | The reproduction loses 0 of 30,000. The `no-verification` mutation fails the simulation. |

This gives up the constant start-up time of [the disk format](store-disk-format.md): a restart now reads the whole log.
[Archives](archive.md) bound the log, and a store that is still verifying serves fetches.

A store cannot notice that all stores were rolled back together. Comparing incarnation counters in the silos was the
first idea, but counters catch up after a few restarts. The silos' [ledgers](silo-ledger.md) notice it instead. A volume
only records its service, so that another service's volume is refused.

## Segments

Kernels read the mapping through unchecked pointers, so damage to an index column can quote the wrong bytes, and a
truncation raises SIGBUS. Checksums on quoted records alone would cover neither. Checking each page in the kernels was
not built, because it adds a branch to every posting.

| Segment | Protection | Cost, for 10,000 documents of 100 words |
|---|---|---|
| Uncompressed (collections under 128 MiB) | A verified private copy, which also repairs the file | 22 MiB of private memory instead of page cache. Opening takes 25-27 ms; mapping the compressed one takes 1-2 ms. |
| Compressed | `fstat` before and after each search; all checksums around each merge and backup, and hourly | 2 µs for each `fstat`. A cached file verifies at 7-9 GB/s. |

`fstat` sees every write through the file system, but not a decaying medium. For that, zstd's checksum covers quoted
text, and index columns wait for the hourly pass. A checksumming file system closes the gap.

Repairing a mapped segment while serving would have been a second copy of the recovery code. The silo instead ends its
boot and opens the collection again, in the same process.

Writing the tests exposed a fault at opening: the check of live documents against retractions used the reference hash
table, an index column that may be corrupt until it is rebuilt. It now reads only verified columns.

## Catalog

The header holds the sum of all rows' hashes, which each transaction updates. The verified rows are loaded into an
in-memory database, and SQLite's backup API writes backups from it and repairs the file, in 2-4 ms. A catalog truncated
to zero bytes used to read as a new one, after which every segment was deleted as an orphan. It is now refused.

Flipping each bit of a small catalog's non-zero bytes and page headers gave 12,544 files. 7,793 opened with the right
state, 4,744 were refused by name, and 7 opened with the right state but read-only. None gave a wrong state.

A damaged write-ahead log still rolls back silently. That is an old disk, and the ledger names the lost imports.

# An index is searched only in verified memory

## Problem

A silo that was short of memory mapped its index. A page that the disk returned altered could then hide a holder until the hourly pass.
[Four ways to verify a mapping](bug-decayed-index-column.md) failed, because a process cannot notice that the kernel has read a page again.

## Decision

The mapped mode is deleted. Each index is copied to private memory and verified there, and only the records, which have checksums, stay mapped.
An index that does not fit is treated as a full disk is: the import, merge or start fails with `insufficient_memory`, and changes nothing.

Refusing to map was rejected earlier, since another process could then stop a silo. Two things limit that now. A running silo keeps its memory, and goes on answering and
retracting. And the reserve fell from at least a quarter of the machine to a sixteenth, at most 1 GiB, so most silos that mapped their index now hold it.

## Rejected

- **A verifying page cache in the kernels.** It would serve an index of any size, but replaces every pointer into a column, on the critical path.
- **Mapping, with every search reported as incomplete.** The member would be missed in every answer, with a less clear cause.

## Cost

A silo whose index exceeds its memory no longer starts. Several silos on one machine cannot overcommit it through the page cache.

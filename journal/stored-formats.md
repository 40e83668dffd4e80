# The stored formats of 0.5.0

## Problem

Sources, default-deny excerpts, unquoted text, roles and the standby each change what a silo stores. Separate changes would each need a migration and a
rebuild of every index, which takes about 5 CPU hours at 20M documents. So they were decided together, before any was built.

## Decision

| Item | Format | Why |
|---|---|---|
| Document | Gains `fields`, `role`, `disposition`, `source`, `identity` and `version`, each with a default that the encoding omits | A record of any release decodes unchanged, and keeps its digest |
| Labelled field | A label, a value and `is_quotable`, beside `text`. Analysis reads it as the line `Label: value`. | Old retractions are hashes of `text`. Appending columns to it would change those hashes, and lose which sentences are cells. |
| Version | Bytes: a kind, and then an encoding that sorts | The silo compares numbers, times and log positions without knowing their syntax |
| Change | `Document`, `Deletion` or `Restriction` | A deleted or rejected row has no valid text, and must still take effect |
| Source settings | `SourceSettings`, with the reader's options as opaque bytes | The silo remembers them without importing the readers |
| Sentence flags | In the index, not in the document | They are derived from form, so a rebuild computes them. Analyzer 15 rebuilds every index once. |
| Write | Every change of a collection or a source is a serializable value, applied by one function under a sequence number, with its time in it | A standby applies the same values in the same order, and reads no file and no clock |
| Ledger, answer record, release log | New fields go at the end, with defaults | Earlier entries stay readable without a rewrite |

## Rejected

- **A source prefix in IDs.** References hash the ID, so saved citations and retractions would stop resolving.
- **Shipping segment files to a standby.** Merges rewrite them, and both machines would need the same analyzer during an upgrade.

## What was built differently

- A write is a list of documents and tombstones that one function applies. It has no sequence number or time yet, so the standby's log must add them.
- msgspec writes a longer map header for a struct of over 15 fields, so the new fields changed every digest after all. Digests now shorten that header first.

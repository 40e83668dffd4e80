# Three successes that were wrong

Each of these reported success while the consortium got less than it believed. The alternatives were rejected by argument, and not built.

## A revocation of nobody

`silo revoke --investigator Bob@bank.example` printed "Revoked", and `bob@bank.example` still asked.

| Option | Outcome |
|---|---|
| Compare IDs without letter case, in the enclave | Rejected. An OpenID Connect `sub` is case-sensitive, a gateway's user cannot be reinstated, and other typing errors remain. |
| Refuse an unknown ID | Rejected. A gateway's user who has never asked is unknown, and may be the one to stop at once. |
| Store it, name similar IDs and exit with 1 | Chosen. `silo retract` treats an unknown document in the same way. |

Known IDs come from the issued profiles, which are now recorded, and from the member's own release log, which has its gateway's users.
The log is searched as bytes, newest file first, and only after the revocation is in effect.

## A silo without documents

A new silo contributed "no match", unless its administrator followed the guide and paused it. Testing for zero documents is not enough:
the first import of a large member takes hours, and the silo would contribute from its first batch. Recording that an import has completed
fails for existing silos, which have no such record. So creation sets a control, like a pause, and the first complete import that
leaves a document clears it. The ledger carries it to a standby. An empty file in a local cluster's corpus still means a member without records.

## Word vectors that were "unavailable"

A wheel resolved `tokenizers` 1.0, which has neither `Tokenizer.from_buffer` nor `encode`. The child that builds the word table crashed, the crash got
the error code of a failed download, and the cluster started without word vectors. Only I/O errors, HTTP errors and a wrong digest have that code now.
`tokenizers` is held below 1.0, as the model's own library holds it. `policy init` had the same effect by default, and now pins the model.

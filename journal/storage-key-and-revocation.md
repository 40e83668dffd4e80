# Where the key manifest and revocations live

## The manifest

A cold start must find the encrypted shares. The starting design pinned the manifest's hash in the policy and
copied the manifest to every store before the first save.

| Option | Cost | Failure modes |
|---|---|---|
| Manifest on the stores | A second kind of stored object, and a write to all slots | Genesis blocks on one dead store; silos need a store to learn their share |
| **Manifest inside the policy** | About 130 bytes per member in each policy version | None new: whoever has the policy has its share |

Shamir sharing is PyCryptodome's, which is pure Python. One 16-byte half of the key, one run:

| Members | Split | Combine |
|---|---|---|
| 61 of 120 | 0.12 s | 0.18 s |
| 151 of 300 | 0.91 s | 1.16 s |

The cost is quadratic, so it runs on a thread, and a restarted aggregator first asks a peer for the key.

Three ways to lose answers appeared while writing the checks, and the chain now rejects each: a policy that drops
the manifest, a manifest made under an older policy (it would omit the current key), and removing so many members
that no threshold of shares remains. An ID's MAC always uses the first epoch's key. With the current key, an
aggregator that missed a rotation would call a valid ID `not_found`.

## Revoked investigators

| Option | Why not |
|---|---|
| In the policy | A majority of banks would have to sign each departure |
| Sent only by the member's own silo | The operator hides it from a new aggregator by disconnecting that silo |
| Read from the store at every query | A store round trip before each fan-out |
| **A grow-only set that every silo keeps** | An aggregator needs a quorum of silos, so it learns the set |

The set travels in one frame, which the first version forgot. It bounded the count but not the size, and a
MessagePack map with a repeated key is valid at any size: two 17 MiB revocations from one member would have
made every silo's first message exceed the frame limit for good. A revocation must now be canonical, and each
member has 1,000. That bound is the price of this design; chunked transfer would lift it.

## Batches that cross a new policy

A silo can learn a policy before an aggregator's batches of the older one arrive. Refusing them would cost those queries their
quorum at every change, so it accepts them for 3 s. The first check of that window had three gaps: it ran only on arrival, so a search
in progress could still release to a suspended member; it ignored a replaced signing key, which revokes that member's
investigators; and each change reopened the window for every older version. Each version now has its own window, and the check
is repeated on the event loop directly before the reply is sent.

Two claims above were wrong. A manifest could still omit the current key ([key-succession](key-succession.md)), and a fetch needed
no quorum of silos ([freshness](freshness.md)).

## Sharing among thousands

With 2,700 members, PyCryptodome would also pass the 240 s timeout of a rotation, which splits two keys. CPU seconds for 1,351 of 2,700, one run each:

| Library | Split | Combine | Why not |
|---|---|---|---|
| PyCryptodome, twice the time of one half | 169 | 173 | Too slow |
| `shamirs` 4.0 | 1.0 | Over 55 | It inverts once for each pair of shares |
| `sslib` 0.2 | 0.8 | 2.2 | Unmaintained, and this is the key path |
| **MPyC 0.11** | 1.8 | 1.2 | |

Vectorizing the binary field would have kept the format, but is a primitive written by hand. A majority of majorities keeps each call small, but either lowers the threshold or needs more members online.

Importing MPyC parses the command line and configures logging, unless `READTHEDOCS` is set. The image holds only the six of its modules that load. A share's length tells the two formats apart, so PyCryptodome stays, to read older keys.

# A workload whose right answers are known

## Problem

A latency counts only if the answer is right, and 120 corpora of up to 20 million documents fit on no
single machine. A load generator therefore cannot look answers up.

## Decisions

- **Truth comes from the seed.** Rings and their members depend only on the seed and the silo count.
  Background identifiers have other lengths or prefixes than planted ones, so none collides. A test compares
  this truth with an exhaustive search of small corpora.
- **Text is gathered, not joined.** Words are 16-byte cells, so one `take` and one `bytes.translate` build
  5,000 documents: 133,000 documents/s on one core. That met the need, and nothing else was tried.
- **Descriptions have one-sided truth.** A background document can legitimately resemble a described
  pattern, so a missing ring member is a wrong answer, and an extra one only lowers precision.
- **A fifth of the questions use only common words.** Planted patterns hold rare words, which would let
  pruning make retrieval look cheap.

## The load that 0.2.0 fails

Release 0.2.0 passed this workload, and then refused a quarter of the questions on 120 machines. Our names came from a few hundred rings,
so its caches answered them, and no ring had a near namesake.

| Option for new names | Result |
|---|---|
| More rings | Not built. Every process lists all rings, so they cannot grow with 400M documents |
| Random invented names in the background only | Not built. Nobody would know who holds an asked one |
| **One party a document, as a permutation of its position** | Holders follow from arithmetic. 2.9 billion names cover 120 silos of 20M |

The permutation is a Feistel network, because a multiplier would put names on a lattice with a fixed number of near neighbors. The space
does not shrink with the corpus, so wrong name matches grow with it: a small run overstates the precision at full size.

One run each of `benchmarks.main_job.run --faults --duration-s 30`: 120 silos of 5,000 documents on 32 CPUs, at 400 queries/s. Other
work shared the machine, more of it during the run of 0.2.0, so CPU times are more reliable than refusals and latencies.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| Refused | 0 of 12,007 | 5,011 of 11,888 |
| First answer's p50; p99, ms | 174; 559 | 1,863; infinite |
| Right, with every running silo, within 3 s | 79% | 49% |
| CPU ms a sent query: silos; replicas; clients | 24.9; 5.8; 4.2 | 63.3; 3.2; 7.6 |
| Holders listed | 92.6% for references, else 100% | 100% |
| Full matches that are right: people; references; narratives | 100%; 81%; 56% | 82%; 26%; 36% |

Smaller reproductions at 0.2.0, on the same busy machine:

- One silo of 700,000 documents on 4 cores kept up with the default mix, at 1.8 CPU ms a query and a first answer's p99 of 590 ms. With 20%
  narratives and no hot questions, 26% were refused while it used 1.4 cores. It stored 2.7 KB a document.
- `benchmarks.silo_load`, at 200,000 documents, searched 1,260 queries/s on one core and 988 on four. Median CPU ms were 0.08 for an account,
  0.98 for a person, 1.95 for a business and 6.6 for a narrative.

What went wrong on the way:

- **References of English words were too easy.** 0.2.0 read most that we tried as a pattern. Half are now invented words, which it can take for a name.
- **Workers ran the other release's generator.** A spawned process does not import the package of a `__main__`, so it missed the redirection
  of `fedanswer.workload`. The entry point is now an ordinary module.
- **The grader used the product's glossary and synonyms,** so it could not judge another release. With a plain stemmer it rejected "a skimmer
  in the pump" for `skimming`, and 58 of 0.1.0's typology answers, which the 79% above still counts as wrong. The excerpts of typologies and
  of possible matches were therefore not checked for words for a while. They are again, with the cues that were sent and the product's synonyms.
- **Disk bytes grew with every run,** from 7.0 to 8.7 KB a document over six, because they included the release log.

## The national load

The target is 2,700 members at 1,000 queries/s, and the instruments for 120 did not scale. These were found by reading:

| What grew with the roster | Before | Now |
|---|---|---|
| An answer's contributors in the history | 2,700 names, sorted again by the check of P3 | Their count, and a digest of all three lists |
| The outages that excuse a missed silo | A scan of all for each answer | Sets, cached between the outages' bounds |
| The retractable account | Every silo held it, so 0.8% of the answers had 2,700 holders | 120 silos hold each |
| The policy, 1 MB | One copy for each client, and for each silo at provisioning | One for a process's clients; each silo joins on its own machine |

Nothing is sampled. With 2,700 replayed silos, grading and hashing are a quarter of a client process's samples, and most of that is the SDK building the answer's fields.

**Replay.** 2,700 real silos need over 200 GB. The options were hosts of many real collections, whose searches alone would take 20 cores at 400 queries/s by calculation, and replies that are
recorded once. The replay uses the production handshake, links, root announcements and fences, so only the search, the charge and the log are missing. It checks every answer against the same truth.
Its 256 questions repeat, which flatters any cache in a client.

What went wrong:

- **One process could not write for 400 silos.** At 118 imports and retractions a second, which need 0.4 core when sent in turn, it fell 30 to 50 s behind and the load generator used 8 to 16 cores. Each call has a thread, so the guess is contention for the GIL.
  That spoiled the baseline: p50 was 1.2 and 1.6 s, with 18% and 32% refused. Four processes use 0.8 core.
- **Rings' names were graded as exact.** `Mosibibev Trading LLC` got a full match for another ring's `Mosizibev Trading LLC`, marked as a variant spelling: 3 in 4,000 identifier questions at 400 members, and more as the rings get denser.
  The same answer to a `person` question only lowered precision. The national load now grades both alike and counts them as `answers_with_namesakes`. That accepted any extra member, so a review narrowed it: only a match that is reported as a variant spelling is excused.
- **The worst 10 s were consecutive windows,** so a fault on a boundary was halved. They now slide by a second.
- **The first 10 s were blamed on the ledgers.** With 400 silos, p99 was 2 s about 6 s into a run, on tmpfs too. The silos' histograms had one search of 0.5 to 1 s each: the first accented name made all of them import a library at once.
- **One disk is not 400.** The silos' release logs wrote 60 to 100 MB/s to it. Between bursts, p50 was about 100 ms on tmpfs and 200 to 290 on the disk.
- **Two runs each had an `identifier/missing_member`, and neither was examined,** because their histories were not kept. A repeat of 12,000 such questions found one cause: a planted sentence that follows `15 U.S.C 1681 c.` is withheld with it,
  the only one of 83,861. That predicts 0.4 such answers in all runs, so a second cause is possible.
- **Staggered pauses double the work.** With 22 pausing silos, five are paused at any time, so every question gets a second answer. With one in 120, a quarter did.

## Mistakes

- **Ordinary words were rare.** The 13 other words of the pattern sentences ("paid", "several") occurred
  only in planted documents. In a silo of 20 million they became a narrative's rarest terms, and other
  rings' documents outranked the right one: it was in the top 3 for 51% of 600 narratives, and for 100%
  with each word in 0.23% of the documents. They are now in about 1.9% each; their median in 6,000 CFPB
  complaints is 2.6%. This changed the data after a miss, so no figure is comparable across it. Before,
  narratives had 12% precision. After, all question kinds together have 93%, but the match rule was replaced
  at the same time, and the two effects were not separated.
- **The load generator competed as one process.** Linux's autogroup scheduling gave all its workers together
  the CPU share of one silo. Each now has its own session, and `send_lag_p99_ms` shows when it falls behind.
- **Scores could not be found in the enclave's memory.** The P1 test first required that, as proof that it
  scans for the right bytes, but numpy reuses the small buffer at once. Batches of 64 copies of a question
  leave their scores in freed memory, so the control is back. It failed at first: two of the nine live scores
  differ from the recomputed ones in the last bit, so **two of the four score needles could never have matched**.
  Batch size, hash seed and BLAS threads were not the cause, which is unknown. The needles now cover two units in the last
  place. That took the test from about 30 s to 184 s, and a one-pass filter on aligned words took it to 9 s.

## Clocks

The retraction check compares times from two machines. It once assumed an error of 50 ms, and
[flagged nine cases that nobody could decide](separate-machines.md#clocks-and-the-retraction-check).

| Option | Why not |
|---|---|
| Ask each machine's NTP daemon | The test machines had none, and its bound is not ours to check |
| One offset before the run | Clocks drift, and the campaign sets them |
| Sample the system clock and detect steps | Events next to a step get an error as large as the step |
| **Record monotonic time, and a round trip to one coordinator each second** | |

A round trip bounds the offset without assuming symmetric delays. Neighbouring samples tighten each other under
a drift of 1,000 ppm, and where they contradict each other, as across a suspended VM, the bound covers both. A case inside
the bound is reported as undecided, not as passed. Latencies are shifted whole, so they do not change.

## History size

Bytes per query for 19,000 queries to 120 silos of 1,000 documents, which had 18 citations on average:

| Encoding | gzip 1 | zstd 6 |
|---|---|---|
| JSON | 322 | 150 |
| Citations sorted by silo | 318 | 144 |
| MessagePack as well | 291 | **126** |
| Counts per roster position instead of names | 237 | 112 |
| No citations at all, the floor | 87 | 75 |

Roster positions would tie a file to its roster for 11%, and were not adopted. Whole histories, with their
retractions and usage reports, fell from 382 to 129 bytes a query. Compression costs 12 microseconds a query.

# Journal

One entry per design decision: the problem, the options with their figures, and what failed. Figures are of
the commit at which they were measured; [performance](../docs/performance.md) and [quality](../docs/quality.md)
have the current ones. Rejected designs are runnable under [experiments/](experiments/).
Bugs have [their own index](bugs/README.md). In each area, entries about replaced designs come last.

| Area | Entry | Subject |
|---|---|---|
| Questions | [query-formats](query-formats.md) | Typed queries, and what plans, replies and records hold |
| | [selection](selection.md) | The asker selects what a question sends, in place of role rules |
| | [short-questions](short-questions.md) | Unknown wording in a short question requires a selection |
| | [question-parsing](question-parsing.md) | One resolver, a grammar of names, and fitted scores for names and their roles |
| | [request-frames](request-frames.md) | The words around a described pattern (replaced) |
| | [code-words](code-words.md) | When a rare word or a short code restricts a search (replaced) |
| | [staff-phrasings](staff-phrasings.md) | Nine fresh sets: dictated numbers, chatty questions and names of ordinary words (replaced) |
| Text | [value-scanner](value-scanner.md) | One scanner of values and labels, interpreted in commands and compiled in silos |
| | [synonyms](synonyms.md) | Synonyms and irregular forms |
| | [import-cost](import-cost.md) | The cost of disclosure at import and at start-up |
| | [analyzer](analyzer.md) | Terms for values and words, and what they cost (partly replaced) |
| | [analyzer-speed](analyzer-speed.md) | Analyzing 10,000 documents a second on one core (replaced) |
| | [identifier-matching](identifier-matching.md) | Matching identifiers and names across formats (replaced) |
| | [independent-text-evaluation](independent-text-evaluation.md) | The analyzer on phrasings that it was not built from (replaced) |
| Disclosure | [disclosure-topics](disclosure-topics.md) | Withholding by topic: the models, their first-run leak rates, and scammers' claims |
| | [unquoted-text](unquoted-text.md) | Sentences that are found and never quoted, a row's columns, and the choice of an excerpt's sentences |
| | [default-deny](default-deny.md) | Masking every value with digits that has no shareable label, and finding it only whole |
| | [secret-words](secret-words.md) | Secret words, and the parties beside them |
| | [remaining-leaks](remaining-leaks.md) | A further attempt at each known leak of text |
| | [masked-names](masked-names.md) | Names that are masked and searchable |
| | [regrouped-accounts](regrouped-accounts.md) | Accounts that a record divides differently |
| | [masked-values](masked-values.md) | Masking on the digit stream, a label's scope, false all-clears and the lookup budget |
| Retrieval | [retrieval-engine](retrieval-engine.md) | 400 searches a second on 20 million documents |
| | [document-store](document-store.md) | Storing documents in the index's segments |
| | [crash-forfeits](crash-forfeits.md) | Smaller reservations after crashes, and a silo that is ready only if it can contribute |
| | [outbound-connections](outbound-connections.md) | Redirects, proxies and supervised tasks |
| | [stable-pages](stable-pages.md) | Detecting records that move between two pages |
| | [readers-and-changes](readers-and-changes.md) | Versions, deletions, cut files, searched columns, and ambiguous files |
| | [stored-formats](stored-formats.md) | What documents, sources and writes store from 0.5.0 on |
| | [name-dictionary](name-dictionary.md) | Looking names up without reading records, and when a typing error is another name |
| | [best-sentence](best-sentence.md) | Finding a record that short or scattered passages outrank |
| | [index-in-memory](index-in-memory.md) | Why no search reads an index through its file |
| | [doubt-lowers-a-grade](doubt-lowers-a-grade.md) | Leading words, short numbers, forms, and a pattern's missing word |
| | [search-limits](search-limits.md) | The limits of a search, and what each can lose |
| | [complaints-full-matches](complaints-full-matches.md) | Two full matches that became possible ones |
| | [ranking-stages](ranking-stages.md) | Scanning a few bitmaps and probing the others, and why scores keep 16 bits |
| | [coarse-scores](coarse-scores.md) | Scores of one byte as a filter, and the profile of a whole silo process |
| | [subject-lookups](subject-lookups.md) | Overlapping the cache misses of a subject, huge pages, and the sizes of blocks and segments |
| | [small-silo-search](small-silo-search.md) | Vector decoding, one pass over a small segment, and the search against its roofline |
| | [search-cost](search-cost.md) | The term limit, and why a search costs more than in 0.1.0 (partly replaced) |
| | [subject-search](subject-search.md) | Name variants, conjunctions and rarity, up to 20 million documents (replaced) |
| | [hybrid-retrieval](hybrid-retrieval.md) | What embeddings gain and cost (replaced) |
| Answers | [pattern-precision](pattern-precision.md) | The operating point of matches, the third blind set, and which passages a compact cell quotes |
| | [restored-pattern-models](restored-pattern-models.md) | Restoring the pattern models of 0.5.0 |
| | [derived-nicknames](derived-nicknames.md) | Nicknames that the table lacks |
| | [typology-tags](typology-tags.md) | Learned typology tags and their lists, a benchmark of one style, and an excerpt for each listed member |
| | [pattern-refit](pattern-refit.md) | Cues and the consortium's size as inputs of the model, and the wrong answers at 403M documents |
| | [cue-weight](cue-weight.md) | The asker adds a typology's cues, and the enclave sums their IDF (partly replaced) |
| | [rescoring](rescoring.md) | One score scale for all silos, and the size of a record |
| | [pattern-decision](pattern-decision.md) | One fitted model for patterns, word vectors, and names of typologies (partly replaced) |
| | [complete-answers](complete-answers.md) | Silent silos, second answers and the release tick (partly replaced) |
| | [match-decision](match-decision.md) | Deciding which members match a pattern (replaced) |
| | [shared-parts](shared-parts.md) | Comparing a passage with the other silos' passages (replaced) |
| | [monotone-matching](monotone-matching.md) | A match decision that no reply can reverse (replaced) |
| | [narrative-recall](narrative-recall.md) | Narratives in real text and at scale, and claims (replaced) |
| Import | [sources](sources.md) | Declared identity, snapshots, tombstones and their recovery |
| | [change-rules](change-rules.md) | One place for each rule of a change |
| | [source-model](source-model.md) | One model for the rules of sources |
| | [retraction-rules](retraction-rules.md) | One check for retracted content, and one search for copies |
| | [possible-copies](possible-copies.md) | A row that may be a retracted record is withheld |
| | [export-times](export-times.md) | A file's time as evidence that an export is old |
| | [snapshot-transaction](snapshot-transaction.md) | One commit for a snapshot of any size |
| | [import-identity](import-identity.md) | The similarity matching of 0.4.0, which sources replaced |
| | [import-structure](import-structure.md) | Tables, page layout and concealed text in imported files |
| | [index-upgrade](index-upgrade.md) | Upgrading stored documents while the old release serves |
| | [import-parsing](import-parsing.md) | Parsing speed, and ambiguous input |
| | [complete-imports](complete-imports.md) | Headers, keys and retraction lists without silent guesses |
| Silo | [release-quota](release-quota.md) | Daily limits that survive a lost disk |
| | [holder-descriptions](holder-descriptions.md) | Keeping the reasons of thousands of holders in a record of fixed size |
| | [findings](findings.md) | Charging and logging every finding, free repeats, and arrival times |
| | [answer-format-7](answer-format-7.md) | Records that do not fit in an answer |
| | [silo-ledger](silo-ledger.md) | Commutative ledger entries, and recognizing a repeated import |
| | [ledger-traffic](ledger-traffic.md) | Reservations, names and stores with 2,700 members, and the bulk share |
| | [single-writes](single-writes.md) | The latency of single retractions and imports |
| | [ledger-history](ledger-history.md) | Restarts and checkpoints that do not grow with retractions |
| | [import-versions](import-versions.md) | Each document's confirmed version in the ledger, and what it costs |
| | [upgrade-repetitions](upgrade-repetitions.md) | Importing an earlier release's files again without reverting corrections |
| | [ledger-rollback](ledger-rollback.md) | The high-water mark, and controls in the ledger |
| | [release-log](release-log.md) | The cost of syncing each release before its reply |
| | [release-path](release-path.md) | A small silo's CPU time for each batch |
| | [silo-cores](silo-cores.md) | Threads against search processes, a batch's fixed cost, and deferred posting lists |
| | [silo-columns](silo-columns.md) | Compiled accounts and call IDs, cheaper pattern features, and the comparison with OpenSearch |
| | [silo-latency](silo-latency.md) | A large silo's tail latency, and what its reply time reveals (partly replaced) |
| | [silo-fixed-cost](silo-fixed-cost.md) | A silo's cost outside its search: batches, pollers and start-up |
| | [silo-batches](silo-batches.md) | A national batch: budgets in kernels, repeats, starved silos, shorter plans, and large silos beside 0.4.0 |
| | [release-log-copy](release-log-copy.md) | A second copy of the release log, as the first part of a standby |
| | [standby](standby.md) | The passive standby: tickets as the condition of a takeover, and what is replicated |
| | [standby-checks](standby-checks.md) | What "in sync" checks |
| Store | [store-recovery](store-recovery.md) | Recovery from empty, old and cloned disks, and silo fencing |
| | [clean-stop-handover](clean-stop-handover.md) | A clean restart while another store is down |
| | [store-disk-format](store-disk-format.md) | A log whose index opens in constant time |
| | [verified-disks](verified-disks.md) | Verifying a store before it votes, and a silo's files while it runs |
| | [archive](archive.md) | Moving answers to two archives, and listing them for auditors |
| | [lost-answers](lost-answers.md) | Reading the archives back, and telling an auditor what is lost |
| | [national-runs](national-runs.md) | 2,700 real silos on separate machines |
| | [time-breakdown](time-breakdown.md) | Where the time of those runs goes, beside the hardware's limit |
| | [follow-up](follow-up.md) | Requests between members that hide their recipient |
| | [spare-replicas](spare-replicas.md) | Replacing a replica without a vote, restarting an aggregator alone, and consent to an empty majority |
| | [full-store-disk](full-store-disk.md) | Recovering a store while a peer's disk is full |
| | [archive-identity](archive-identity.md) | Telling an archive from an empty mount point, and restarting its proxy |
| Trust | [measured-launch](measured-launch.md) | Measuring and confining a Python enclave |
| | [link-handshake](link-handshake.md) | One attested handshake for every link, with one quote per boot |
| | [client-session](client-session.md) | Public-key operations once per session, with no handshake |
| | [storage-key-and-revocation](storage-key-and-revocation.md) | Where the key manifest and revoked investigators are stored |
| | [revocation-exchange](revocation-exchange.md) | Revocations at their limit |
| | [key-succession](key-succession.md) | Binding a storage key to its predecessor, and sharing it with a roster that is not yet signed |
| | [freshness](freshness.md) | Trusting no host's clock for revocations, vetoes and policies |
| | [untrusted-requests](untrusted-requests.md) | Listener bounds, addresses from a coordinator, and long policy chains |
| Operation | [governance](governance.md) | Votes through the coordinators, retirement dates, and WebSocket links |
| | [gateway](gateway.md) | The web server, sign-in, history, watches, highlights and the console's state |
| | [casework](casework.md) | A case's counts, unlisted answers, moving an answer to a case, readmission, and the gateway's identities of 0.3.0 |
| | [screening-and-watches](screening-and-watches.md) | Screening in one round, reading a list, pacing, and watches across skewed clocks |
| | [local-cluster](local-cluster.md) | Starting and reopening 130 processes with one command |
| | [deployment](deployment.md) | Running the operator guide as a test |
| | [safe-defaults](safe-defaults.md) | Mistyped revocations, silos without documents, and errors that lowered quality |
| | [python-versions](python-versions.md) | Four differences between Python 3.11.2 and 3.15, two of which changed the index |
| Load | [simpler-clients](simpler-clients.md) | Declared bulk work, pings in place of heartbeats, and what remains of bursts |
| | [client-costs](client-costs.md) | Ticks, pings and metrics on demand, a faster parser, cold starts, collections, and three wrongful refusals |
| | [routing-model](routing-model.md) | (Mostly replaced) Health reports, bursts, the congestion window, starved processes, a client's CPU time, and what the simulation missed |
| | [lazy-answers](lazy-answers.md) | Building an answer's largest fields on first use |
| | [batch-latency](batch-latency.md) | Composition as columns, packed citations, split turns and padding in time |
| | [slow-silos](slow-silos.md) | Which silos a first answer waits for, and repeating a call for late replies |
| | [separate-machines](separate-machines.md) | Bottlenecks at 2,000 queries a second and 1,000 members, and faults on real machines |
| | [large-rosters](large-rosters.md) | What grows with 2,700 members, and why p99 misses its goal there |
| | [compact-replies](compact-replies.md) | Cells of 200 bytes, slots against a pool, and composition for 2,700 silos |
| | [leaves](leaves.md) | How roots and leaves divide a batch, and what ticks, reports and failover cost |
| | [leaf-timing](leaf-timing.md) | When leaves send and report, false failovers, packet loss, and a model of the national fan-out |
| | [ticks](ticks.md) | Ticks of 50 ms for 2,700 members |
| | [failover](failover.md) | Complete answers while leaves, roots and silos fail |
| | [overload-limits](overload-limits.md) | Limits under overload and outages that remain |
| | [true-refusals](true-refusals.md) | True refusals |
| | [caller-to-root](caller-to-root.md) | The time between a caller and its root |
| | [one-machine-limits](one-machine-limits.md) | What limits the national load on one machine |
| | [silo-national-cost](silo-national-cost.md) | What a silo's batch costs at national size |
| | [idle-links](idle-links.md) | Replicas without a store, and what 150,000 links without batches cost |
| | [store-tails](store-tails.md) | Three stores at 3,000 saves a second: their stalls, recovery and boot |
| | [report-size](report-size.md) | Excerpt slots between leaves and roots, and the bytes that remain |
| | [second-answers](second-answers.md) | Supplements against a new composition, shared fence reads, and padding by holders |
| | [national-faults](national-faults.md) | The widely held account, the provider's outage, failed roots and starved leaves |
| | [national-admission](national-admission.md) | The window and the end of the wait at 2,700 members |
| | [baseline](baseline.md) | The commit that later speed is compared with |
| | [throughput](throughput.md) | What each change gained on ten CPUs |
| | [first-release-performance](first-release-performance.md) | Every figure of the first release |
| | [idle-machine-runs](idle-machine-runs.md) | 0.3.0 beside both releases and OpenSearch, and a real silo of 20M documents |
| | [second-release-performance](second-release-performance.md) | Every figure of release 0.2.0, on the easier load |
| | [final-measurements](final-measurements.md) | Every single run of 0.5.0 on an idle machine, and the fault scenarios that failed |
| | [third-release-performance](third-release-performance.md) | Every figure of release 0.3.0, and of commits before 0.5.0 |
| | [release-comparison](release-comparison.md) | 0.2.0 beside 0.1.0: fewer bytes and wrong answers, twice the silo CPU time |
| | [start-up](start-up.md) | Start-up time and idle memory |
| | [failover-and-overload](failover-and-overload.md) | Four versions of client failover and load shedding, and rotation (partly replaced) |
| | [load-distribution](load-distribution.md) | Filling one aggregator, or spreading queries over all (replaced) |
| Verification | [workload](workload.md) | A generated workload whose right answers are known |
| | [loosened-tests](loosened-tests.md) | The state of each test that had been loosened |
| | [fault-campaign](fault-campaign.md) | Eleven fault scenarios under load, and the requirements missed |
| | [independent-check](independent-check.md) | A second recorder and checker of the promises, and its findings |
| | [auditor-review](auditor-review.md) | An independent review's findings in keys, policy and disclosure |

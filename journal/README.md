# Journal

One entry per design decision: the problem, the options with their figures, and what failed. Figures are of
the commit at which they were measured; [performance](../docs/performance.md) and [quality](../docs/quality.md)
have the current ones. Rejected designs are runnable under [experiments/](experiments/).
In each area, entries about replaced designs come last.

| Area | Entry | Subject |
|---|---|---|
| Questions | [query-formats](query-formats.md) | Typed queries, and what plans, replies and records hold |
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
| | [masked-values](masked-values.md) | Masking on the digit stream, a label's scope, false all-clears and the lookup budget |
| Retrieval | [retrieval-engine](retrieval-engine.md) | 400 searches a second on 20 million documents |
| | [document-store](document-store.md) | Storing documents in the index's segments |
| | [name-dictionary](name-dictionary.md) | Looking names up without reading records, and when a typing error is another name |
| | [ranking-stages](ranking-stages.md) | Scanning a few bitmaps and probing the others, and why scores keep 16 bits |
| | [coarse-scores](coarse-scores.md) | Scores of one byte as a filter, and the profile of a whole silo process |
| | [subject-lookups](subject-lookups.md) | Overlapping the cache misses of a subject, huge pages, and the sizes of blocks and segments |
| | [search-cost](search-cost.md) | The term limit, and why a search costs more than in 0.1.0 (partly replaced) |
| | [subject-search](subject-search.md) | Name variants, conjunctions and rarity, up to 20 million documents (replaced) |
| | [hybrid-retrieval](hybrid-retrieval.md) | What embeddings gain and cost (replaced) |
| Answers | [pattern-refit](pattern-refit.md) | Cues and the consortium's size as inputs of the model, and the wrong answers at 403M documents |
| | [cue-weight](cue-weight.md) | The asker adds a typology's cues, and the enclave sums their IDF (partly replaced) |
| | [rescoring](rescoring.md) | One score scale for all silos, and the size of a record |
| | [pattern-decision](pattern-decision.md) | One fitted model for patterns, word vectors, and names of typologies (partly replaced) |
| | [complete-answers](complete-answers.md) | Silent silos, second answers and the release tick (partly replaced) |
| | [match-decision](match-decision.md) | Deciding which members match a pattern (replaced) |
| | [shared-parts](shared-parts.md) | Comparing a passage with the other silos' passages (replaced) |
| | [monotone-matching](monotone-matching.md) | A match decision that no reply can reverse (replaced) |
| | [narrative-recall](narrative-recall.md) | Narratives in real text and at scale, and claims (replaced) |
| Import | [import-identity](import-identity.md) | IDs for records that have none |
| | [import-structure](import-structure.md) | Tables, page layout and concealed text in imported files |
| | [index-upgrade](index-upgrade.md) | Upgrading stored documents while the old release serves |
| | [import-parsing](import-parsing.md) | Parsing speed, and ambiguous input |
| | [complete-imports](complete-imports.md) | Headers, keys and retraction lists without silent guesses |
| Silo | [release-quota](release-quota.md) | Daily limits that survive a lost disk |
| | [findings](findings.md) | Charging and logging every finding, free repeats, and arrival times |
| | [silo-ledger](silo-ledger.md) | Commutative ledger entries, and recognizing a repeated import |
| | [ledger-history](ledger-history.md) | Restarts and checkpoints that do not grow with retractions |
| | [ledger-rollback](ledger-rollback.md) | The high-water mark, and controls in the ledger |
| | [release-log](release-log.md) | The cost of syncing each release before its reply |
| | [release-path](release-path.md) | A small silo's CPU time for each batch |
| | [silo-cores](silo-cores.md) | Threads against search processes, a batch's fixed cost, and deferred posting lists |
| | [silo-columns](silo-columns.md) | Compiled accounts and call IDs, cheaper pattern features, and the comparison with OpenSearch |
| | [silo-latency](silo-latency.md) | A large silo's tail latency, and what its reply time reveals (partly replaced) |
| Store | [store-recovery](store-recovery.md) | Recovery from empty, old and cloned disks, and silo fencing |
| | [store-disk-format](store-disk-format.md) | A log whose index opens in constant time |
| | [verified-disks](verified-disks.md) | Verifying a store before it votes, and a silo's files while it runs |
| | [archive](archive.md) | Moving answers to two archives, and listing them for auditors |
| | [archive-identity](archive-identity.md) | Telling an archive from an empty mount point, and restarting its proxy |
| Trust | [measured-launch](measured-launch.md) | Measuring and confining a Python enclave |
| | [link-handshake](link-handshake.md) | One attested handshake for every link, with one quote per boot |
| | [client-session](client-session.md) | Public-key operations once per session, with no handshake |
| | [storage-key-and-revocation](storage-key-and-revocation.md) | Where the key manifest and revoked investigators are stored |
| | [key-succession](key-succession.md) | Binding a storage key to its predecessor, and sharing it with a roster that is not yet signed |
| | [freshness](freshness.md) | Trusting no host's clock for revocations, vetoes and policies |
| | [untrusted-requests](untrusted-requests.md) | Listener bounds, addresses from a coordinator, and long policy chains |
| Operation | [governance](governance.md) | Votes through the coordinators, retirement dates, and WebSocket links |
| | [gateway](gateway.md) | The web server, sign-in, history, watches, highlights and the console's state |
| | [screening-and-watches](screening-and-watches.md) | Screening in one round, reading a list, pacing, and watches across skewed clocks |
| | [local-cluster](local-cluster.md) | Starting and reopening 130 processes with one command |
| | [deployment](deployment.md) | Running the operator guide as a test |
| | [safe-defaults](safe-defaults.md) | Mistyped revocations, silos without documents, and errors that lowered quality |
| | [python-versions](python-versions.md) | Four differences between Python 3.11.2 and 3.15, two of which changed the index |
| Load | [routing-model](routing-model.md) | Health reports, bursts, the congestion window, starved processes, a client's CPU time, and what the simulation missed |
| | [lazy-answers](lazy-answers.md) | Building an answer's largest fields on first use |
| | [batch-latency](batch-latency.md) | Composition as columns, packed citations, split turns and padding in time |
| | [slow-silos](slow-silos.md) | Which silos a first answer waits for, and repeating a call for late replies |
| | [separate-machines](separate-machines.md) | Bottlenecks at 2,000 queries a second and 1,000 members, and faults on real machines |
| | [large-rosters](large-rosters.md) | What grows with 2,700 members, and why p99 misses its goal there |
| | [baseline](baseline.md) | The commit that later speed is compared with |
| | [throughput](throughput.md) | What each change gained on ten CPUs |
| | [first-release-performance](first-release-performance.md) | Every figure of the first release |
| | [idle-machine-runs](idle-machine-runs.md) | 0.3.0 beside both releases and OpenSearch, and a real silo of 20M documents |
| | [second-release-performance](second-release-performance.md) | Every figure of release 0.2.0, on the easier load |
| | [release-comparison](release-comparison.md) | 0.2.0 beside 0.1.0: fewer bytes and wrong answers, twice the silo CPU time |
| | [start-up](start-up.md) | Start-up time and idle memory |
| | [failover-and-overload](failover-and-overload.md) | Four versions of client failover and load shedding, and rotation (partly replaced) |
| | [load-distribution](load-distribution.md) | Filling one aggregator, or spreading queries over all (replaced) |
| Verification | [workload](workload.md) | A generated workload whose right answers are known |
| | [fault-campaign](fault-campaign.md) | Eleven fault scenarios under load, and the requirements missed |
| | [independent-check](independent-check.md) | A second recorder and checker of the promises, and its findings |
| | [auditor-review](auditor-review.md) | An independent review's findings in keys, policy and disclosure |

## Bugs

One entry per bug: who found it, how it showed, its cause, its fix and its test. The README's known issues list the open ones.

| Entry | Bug |
|---|---|
| [added-member-holds-no-share](bug-added-member-holds-no-share.md) | An added member held no share |
| [archive-refill-reported-healthy](bug-archive-refill-reported-healthy.md) | An emptied archive was reported as working |
| [blocked-member-refused-by-limit](bug-blocked-member-refused-by-limit.md) | A silo that had blocked a member still refused it for its limit |
| [cluster-up-drops-archives](bug-cluster-up-drops-archives.md) | `cluster up` removed the archives of `replica.toml` |
| [cluster-up-fails-after-removal](bug-cluster-up-fails-after-removal.md) | `cluster up` failed after a member's removal |
| [cluster-up-lowers-quorum](bug-cluster-up-lowers-quorum.md) | `cluster up` lowered a voted quorum |
| [cluster-up-merges-dotted-directories](bug-cluster-up-merges-dotted-directories.md) | `cluster up` merged two members |
| [cluster-up-skips-changed-source](bug-cluster-up-skips-changed-source.md) | `cluster up` skipped changed sources |
| [compressed-body-stalls-gateway](bug-compressed-body-stalls-gateway.md) | A gzip body stalled the gateway |
| [coordinator-response-crashes-silo](bug-coordinator-response-crashes-silo.md) | One malformed response of a coordinator ended a silo |
| [corrupt-answer-stops-all-questions](bug-corrupt-answer-stops-all-questions.md) | One corrupt answer stopped all questions |
| [deleted-controls-file-lifts-veto](bug-deleted-controls-file-lifts-veto.md) | A deleted controls file lifted a pause and a veto |
| [deleted-release-log-keeps-releasing](bug-deleted-release-log-keeps-releasing.md) | Releases reached no file after the open one was deleted |
| [delisted-address-keeps-link](bug-delisted-address-keeps-link.md) | A silo kept its link to a delisted address |
| [duplicate-members-poison-key-rotation](bug-duplicate-members-poison-key-rotation.md) | One unauthenticated request made the next storage key need every share |
| [earlier-start-fences-standby](bug-earlier-start-fences-standby.md) | An earlier start fenced the later standby |
| [entra-sign-in-escapes-revocation](bug-entra-sign-in-escapes-revocation.md) | A sign-in ended an Entra ID user's revocation |
| [export-log-ignores-longer-archive-copy](bug-export-log-ignores-longer-archive-copy.md) | `export-log --archive` ignored the complete copy of a file |
| [export-log-misses-releases-during-store-partition](bug-export-log-misses-releases-during-store-partition.md) | A silo that was cut off from the stores released without an anchor |
| [export-log-omits-standby-releases](bug-export-log-omits-standby-releases.md) | `export-log` on a former primary omitted the standby's releases |
| [idle-posts-block-vetoes-and-votes](bug-idle-posts-block-vetoes-and-votes.md) | Idle POSTs kept out every veto, proposal and policy |
| [interrupted-screening-keeps-sending](bug-interrupted-screening-keeps-sending.md) | An interrupted screening went on sending |
| [later-pause-loses-to-clock-skew](bug-later-pause-loses-to-clock-skew.md) | A later pause lost to an earlier resume |
| [lost-key-recovery-drops-controls](bug-lost-key-recovery-drops-controls.md) | The steps for a lost key lifted the member's blocks |
| [member-frame-stalls-aggregators](bug-member-frame-stalls-aggregators.md) | One member's frame stopped every aggregator |
| [missing-open-log-file-stops-store](bug-missing-open-log-file-stops-store.md) | A store did not recover from the loss of its open log file |
| [new-keys-undo-renewal](bug-new-keys-undo-renewal.md) | New keys undid a renewal |
| [new-member-reads-removed-members-answers](bug-new-member-reads-removed-members-answers.md) | A newcomer under a removed member's name read that member's answers |
| [one-archive-credentials-stop-service](bug-one-archive-credentials-stop-service.md) | One archive's credentials failed every archived fetch |
| [outage-reports-stale-quorum-refusal](bug-outage-reports-stale-quorum-refusal.md) | An outage was reported with an old `quorum_not_met` |
| [overloaded-client-refuses-fetches](bug-overloaded-client-refuses-fetches.md) | An overloaded client refused fetches |
| [oversized-record-fails-whole-batch](bug-oversized-record-fails-whole-batch.md) | One request failed the other questions of its batch |
| [padded-policy-stops-service](bug-padded-policy-stops-service.md) | One member padded a policy's signatures, and clients got no answer |
| [pause-succeeds-but-silo-releases](bug-pause-succeeds-but-silo-releases.md) | `pause` and `block` exited with 0 while the silo released |
| [paused-coordinator-cuts-websocket-silos](bug-paused-coordinator-cuts-websocket-silos.md) | One paused coordinator cut off the WebSocket silos |
| [policy-status-passes-paused-replica](bug-policy-status-passes-paused-replica.md) | `policy status` passed a paused replica |
| [proposal-ignores-lapsed-member](bug-proposal-ignores-lapsed-member.md) | A proposal counted a lapsed member toward the quorum |
| [readmitted-member-loses-revocations](bug-readmitted-member-loses-revocations.md) | A revoked profile worked again when its member was added back |
| [renewal-reinstates-replaced-key](bug-renewal-reinstates-replaced-key.md) | A renewal put a replaced key back in force |
| [repeated-revocations-exhaust-limit](bug-repeated-revocations-exhaust-limit.md) | Repeated revocations used up the limit |
| [retired-code-creates-storage-key](bug-retired-code-creates-storage-key.md) | Retired code created the next storage key |
| [revocation-ignored-after-clock-skew](bug-revocation-ignored-after-clock-skew.md) | A revocation had no effect on a profile from a faster clock |
| [revoked-person-reads-screening-hits](bug-revoked-person-reads-screening-hits.md) | A revoked person read a screening's hits |
| [rotate-key-as-root-stops-silo](bug-rotate-key-as-root-stops-silo.md) | `rotate-key` by root made the silo exit |
| [sdk-calls-hang-forever](bug-sdk-calls-hang-forever.md) | Calls of the SDK never returned |
| [second-answer-holds-limit-exceeded](bug-second-answer-holds-limit-exceeded.md) | A saved second answer held `limit_exceeded` |
| [second-rotation-overwrites-standby-key](bug-second-rotation-overwrites-standby-key.md) | A second key rotation overwrote the standby's only current key |
| [set-paused-integer-corrupts-controls](bug-set-paused-integer-corrupts-controls.md) | `set_paused(1)` corrupted the controls file |
| [short-quorum-query-stalls-others](bug-short-quorum-query-stalls-others.md) | One asker without a quorum turned a paused silo into an outage |
| [silent-provider-delays-every-question](bug-silent-provider-delays-every-question.md) | A silent identity provider delayed every question by 10 s |
| [silo-accepts-commands-of-other-release](bug-silo-accepts-commands-of-other-release.md) | A silo took another release's commands |
| [stale-case-share-exposes-answers](bug-stale-case-share-exposes-answers.md) | A stale case share opened answers that nobody shared |
| [stale-watch-hides-all-watches](bug-stale-watch-hides-all-watches.md) | One watch of a former service hid all watches |
| [superseded-silo-overwrites-veto](bug-superseded-silo-overwrites-veto.md) | A superseded silo kept erasing its standby's veto |
| [tls-error-fails-archived-fetch](bug-tls-error-fails-archived-fetch.md) | A TLS error of one bucket failed every archived fetch |
| [torn-save-breaks-audit-export](bug-torn-save-breaks-audit-export.md) | A torn commit broke `audit --json` for good |
| [two-hung-proxies-fail-archived-fetches](bug-two-hung-proxies-fail-archived-fetches.md) | Two hung proxies of five failed some archived fetches |
| [unauthenticated-policy-pages-stop-service](bug-unauthenticated-policy-pages-stop-service.md) | Unsigned policies from two connections stopped all answers |
| [unreadable-archive-copy-not-rewritten](bug-unreadable-archive-copy-not-rewritten.md) | A copy whose read failed was never rewritten |
| [update-member-twice-drops-new-keys](bug-update-member-twice-drops-new-keys.md) | Two updates of one member dropped its new keys |
| [veto-unpublished-after-start](bug-veto-unpublished-after-start.md) | A silo that started with a veto of the running code never published it |
| [wait-for-all-cites-superseded-boot](bug-wait-for-all-cites-superseded-boot.md) | A first answer cited a superseded boot's retracted document |
| [wait-for-missed-raises](bug-wait-for-missed-raises.md) | `wait_for_missed` raised although the first answer was saved |
| [withdrawn-signing-key-accepted](bug-withdrawn-signing-key-accepted.md) | Tokens of a withdrawn signing key were accepted |

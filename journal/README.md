# Journal

One entry per design decision: the problem, the options with their figures, and what failed. Figures are of
the commit at which they were measured; [performance](../docs/performance.md) and [quality](../docs/quality.md)
have the current ones. Rejected designs are runnable under [experiments/](experiments/).
In each area, entries about replaced designs come last.

| Area | Entry | Subject |
|---|---|---|
| Questions | [query-formats](query-formats.md) | Typed queries, and what plans, replies and records hold |
| | [selection](selection.md) | The asker selects what a question sends, in place of role rules |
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
| Answers | [typology-tags](typology-tags.md) | Learned typology tags and their lists, a benchmark of one style, and an excerpt for each listed member |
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
| | [import-identity](import-identity.md) | The similarity matching of 0.4.0, which sources replaced |
| | [import-structure](import-structure.md) | Tables, page layout and concealed text in imported files |
| | [index-upgrade](index-upgrade.md) | Upgrading stored documents while the old release serves |
| | [import-parsing](import-parsing.md) | Parsing speed, and ambiguous input |
| | [complete-imports](complete-imports.md) | Headers, keys and retraction lists without silent guesses |
| Silo | [release-quota](release-quota.md) | Daily limits that survive a lost disk |
| | [findings](findings.md) | Charging and logging every finding, free repeats, and arrival times |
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
| Store | [store-recovery](store-recovery.md) | Recovery from empty, old and cloned disks, and silo fencing |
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
| | [client-costs](client-costs.md) | Ticks, pings and metrics on demand, a faster parser, and three wrongful refusals |
| | [routing-model](routing-model.md) | (Mostly replaced) Health reports, bursts, the congestion window, starved processes, a client's CPU time, and what the simulation missed |
| | [lazy-answers](lazy-answers.md) | Building an answer's largest fields on first use |
| | [batch-latency](batch-latency.md) | Composition as columns, packed citations, split turns and padding in time |
| | [slow-silos](slow-silos.md) | Which silos a first answer waits for, and repeating a call for late replies |
| | [separate-machines](separate-machines.md) | Bottlenecks at 2,000 queries a second and 1,000 members, and faults on real machines |
| | [large-rosters](large-rosters.md) | What grows with 2,700 members, and why p99 misses its goal there |
| | [compact-replies](compact-replies.md) | Cells of 200 bytes, slots against a pool, and composition for 2,700 silos |
| | [leaves](leaves.md) | How roots and leaves divide a batch, and what ticks, reports and failover cost |
| | [idle-links](idle-links.md) | Replicas without a store, and what 150,000 links without batches cost |
| | [store-tails](store-tails.md) | Three stores at 3,000 saves a second: their stalls, recovery and boot |
| | [report-size](report-size.md) | Excerpt slots between leaves and roots, and the bytes that remain |
| | [second-answers](second-answers.md) | Supplements against a new composition, shared fence reads, and padding by holders |
| | [national-admission](national-admission.md) | The window and the end of the wait at 2,700 members |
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
| | [loosened-tests](loosened-tests.md) | The state of each test that had been loosened |
| | [fault-campaign](fault-campaign.md) | Eleven fault scenarios under load, and the requirements missed |
| | [independent-check](independent-check.md) | A second recorder and checker of the promises, and its findings |
| | [auditor-review](auditor-review.md) | An independent review's findings in keys, policy and disclosure |

## Bugs

One entry per bug: who found it, how it showed, its cause, its fix and its test. The README's known issues list the open ones.

| Entry | Bug |
|---|---|
| [absent-pattern-is-full-match](bug-absent-pattern-is-full-match.md) | A record that lacks a word of the pattern is a full match (partly open) |
| [accept-loss-calls-unread-ledger-complete](bug-accept-loss-calls-unread-ledger-complete.md) | `accept-loss --ledger` called an unread ledger complete |
| [accept-loss-during-repetition-skips-confirmed-versions](bug-accept-loss-during-repetition-skips-confirmed-versions.md) | `accept-loss` made a running import skip its restrictions |
| [accept-loss-forgets-current-export](bug-accept-loss-forgets-current-export.md) | `accept-loss` dropped the current export from the ledger |
| [accept-loss-lets-backup-serve-replaced-text](bug-accept-loss-lets-backup-serve-replaced-text.md) | After `accept-loss`, an old backup served a replaced version |
| [account-in-reply-to-two-item-prompt-is-lost](bug-account-in-reply-to-two-item-prompt-is-lost.md) | An account in reply to "account number and PIN" was not found |
| [accused-customer-below-heading-is-not-searched](bug-accused-customer-below-heading-is-not-searched.md) | An accused customer below `Customer information` was withheld |
| [accused-customer-is-dropped-beside-own-value](bug-accused-customer-is-dropped-beside-own-value.md) | An accused customer's name is not searched (open) |
| [added-label-changes-derived-id](bug-added-label-changes-derived-id.md) | A new label changed a file's ID |
| [added-member-holds-no-share](bug-added-member-holds-no-share.md) | An added member held no share |
| [address-fields-misread](bug-address-fields-misread.md) | An address's fields were misread |
| [adjacent-markup-joins-values](bug-adjacent-markup-joins-values.md) | A footnote's number was joined to an account |
| [aligned-case-list-loses-marking](bug-aligned-case-list-loses-marking.md) | A list of cases that was aligned with spaces lost its `Restricted` column |
| [animation-reveals-transparent-text](bug-animation-reveals-transparent-text.md) | Any animation revealed transparent text |
| [announced-code-reply-not-masked](bug-announced-code-reply-not-masked.md) | A code was quoted after "I sent you a code. Can you read it back?" |
| [appended-mailbox-duplicates-split-message](bug-appended-mailbox-duplicates-split-message.md) | A split message was stored twice after its mailbox grew |
| [archive-refill-reported-healthy](bug-archive-refill-reported-healthy.md) | An emptied archive was reported as working |
| [archived-file-reverts-later-corrections](bug-archived-file-reverts-later-corrections.md) | An archived file reverted its successor's restriction |
| [async-import-loses-reused-mapping](bug-async-import-loses-reused-mapping.md) | The asynchronous import lost the records of a reused mapping |
| [attachment-boundary-shows-withheld-claim](bug-attachment-boundary-shows-withheld-claim.md) | A line break showed a withheld claim of privilege |
| [attachment-separator-outdates-stored-mail](bug-attachment-separator-outdates-stored-mail.md) | An upgrade outdated unchanged mails with an attachment |
| [back-shows-refined-search-above-old-answer](bug-back-shows-refined-search-above-old-answer.md) | Back left a refined search above the first answer |
| [backlog-export-is-skipped-after-upgrade](bug-backlog-export-is-skipped-after-upgrade.md) | An export that was never imported corrected nothing |
| [backlog-full-export-loses-its-corrections](bug-backlog-full-export-loses-its-corrections.md) | A waiting full export loses its corrections after an upgrade (open) |
| [backup-cannot-repair-grown-release-log](bug-backup-cannot-repair-grown-release-log.md) | A backup did not repair a release log file that had grown |
| [backup-link-and-stray-files](bug-backup-link-and-stray-files.md) | A link failed a backup, and a stray file failed its restore |
| [backup-lost-in-private-tmp](bug-backup-lost-in-private-tmp.md) | `backup` confirmed a copy that only the silo could see |
| [bad-key-set-replaces-cached-keys](bug-bad-key-set-replaces-cached-keys.md) | A provider's other response replaced the signing keys |
| [batch-boundaries-differ-from-earlier-release](bug-batch-boundaries-differ-from-earlier-release.md) | Batches had other boundaries than an earlier release's |
| [birth-year-range-becomes-record-filter](bug-birth-year-range-becomes-record-filter.md) | A range of birth dates filtered the records |
| [blank-lines-stall-import](bug-blank-lines-stall-import.md) | Blank lines made an import quadratic |
| [blank-question-stalls-gateway](bug-blank-question-stalls-gateway.md) | A question with blank lines stalled a gateway |
| [blocked-edit-stalls-recovery](bug-blocked-edit-stalls-recovery.md) | A retracted row's amount blocked another row's edit |
| [blocked-member-refused-by-limit](bug-blocked-member-refused-by-limit.md) | A silo that had blocked a member still refused it for its limit |
| [blocking-caller-refused-when-silos-slow](bug-blocking-caller-refused-when-silos-slow.md) | A caller that blocked its event loop was refused once silos became slower |
| [box-after-colon-label-is-full-match](bug-box-after-colon-label-is-full-match.md) | An unchecked item after a colon was a full match |
| [card-list-stalls-imports](bug-card-list-stalls-imports.md) | A list of cards made an import quadratic |
| [card-with-fields-sent-as-pattern](bug-card-with-fields-sent-as-pattern.md) | A card with its expiry date was sent as a pattern word |
| [case-lists-searched-subject-as-not-searched](bug-case-lists-searched-subject-as-not-searched.md) | A case said "Not searched" of a subject whose holders it showed |
| [cell-line-period-unmasks-value](bug-cell-line-period-unmasks-value.md) | A period in a cell unmasked its next line |
| [cell-link-crashes-import-or-withholds-text](bug-cell-link-crashes-import-or-withholds-text.md) | A cell's link crashed an import or withheld a sentence |
| [cell-paragraph-ends-before-secret-or-sar-subject](bug-cell-paragraph-ends-before-secret-or-sar-subject.md) | A period in a cell separated a cue from its subject |
| [chance-card-hides-number](bug-chance-card-hides-number.md) | A long number that formed a card by chance was not found |
| [changed-reading-undoes-retraction](bug-changed-reading-undoes-retraction.md) | A corrected reader undid retractions of 0.3.0 |
| [chat-export-reply-not-masked](bug-chat-export-reply-not-masked.md) | A reply's secret was quoted in captions and chat exports |
| [check-box-and-meta-marking-ignored](bug-check-box-and-meta-marking-ignored.md) | A Word check box and a page's meta element marked nothing |
| [checked-item-before-trailing-box-is-possible-match](bug-checked-item-before-trailing-box-is-possible-match.md) | A checked item before a trailing box is only a possible match (replaced) |
| [checklist-reply-negates-presupposed-pattern](bug-checklist-reply-negates-presupposed-pattern.md) | A reply of No denied a pattern that its question presupposed |
| [citation-omits-held-subject](bug-citation-omits-held-subject.md) | A citation omitted a subject of its record |
| [city-of-english-words-matches-other-state](bug-city-of-english-words-matches-other-state.md) | A city of English words matched another state |
| [city-without-zip-code-ignored](bug-city-without-zip-code-ignored.md) | A city without a ZIP code was ignored |
| [claim-form-sends-customers-name-and-account](bug-claim-form-sends-customers-name-and-account.md) | A claim form sent its customer's fields |
| [clock-correction-fences-only-silo](bug-clock-correction-fences-only-silo.md) | A corrected clock made the only silo exit |
| [cluster-up-drops-archives](bug-cluster-up-drops-archives.md) | `cluster up` removed the archives of `replica.toml` |
| [cluster-up-fails-after-removal](bug-cluster-up-fails-after-removal.md) | `cluster up` failed after a member's removal |
| [cluster-up-lowers-quorum](bug-cluster-up-lowers-quorum.md) | `cluster up` lowered a voted quorum |
| [cluster-up-makes-coordinator-config-unreadable](bug-cluster-up-makes-coordinator-config-unreadable.md) | `cluster up` made a coordinator's file unreadable |
| [cluster-up-merges-dotted-directories](bug-cluster-up-merges-dotted-directories.md) | `cluster up` merged two members |
| [cluster-up-skips-changed-source](bug-cluster-up-skips-changed-source.md) | `cluster up` skipped changed sources |
| [code-around-a-word-not-joined](bug-code-around-a-word-not-joined.md) | A code with a long group of letters was not joined |
| [code-bounds-misread](bug-code-bounds-misread.md) | A question's code gained or lost a group |
| [code-list-masked-as-card](bug-code-list-masked-as-card.md) | A list of codes was masked as one card |
| [common-name-sample-hides-holder](bug-common-name-sample-hides-holder.md) | A sample hid a common name's holder |
| [compact-keeps-text-of-dead-worker](bug-compact-keeps-text-of-dead-worker.md) | `compact` left the file of a dead import worker |
| [compressed-body-stalls-gateway](bug-compressed-body-stalls-gateway.md) | A gzip body stalled the gateway |
| [concealed-cell-is-quoted](bug-concealed-cell-is-quoted.md) | A workbook's blacked-out cell was quoted |
| [concurrent-imports-recovered-in-wrong-order](bug-concurrent-imports-recovered-in-wrong-order.md) | A correction during a bulk import was recovered before it |
| [concurrent-imports-replace-distinct-records](bug-concurrent-imports-replace-distinct-records.md) | Concurrent imports replaced each other's records |
| [conjunction-becomes-alternatives](bug-conjunction-becomes-alternatives.md) | `AND` was searched as `or` |
| [conjunction-shares-qualifier](bug-conjunction-shares-qualifier.md) | One party's qualifier was compared with the other's |
| [console-wrong-statements](bug-console-wrong-statements.md) | The console sent other than it showed, and said untrue things |
| [contact-changed-with-password-is-not-searched](bug-contact-changed-with-password-is-not-searched.md) | A contact that was changed with a password was not searched |
| [coordinator-response-crashes-silo](bug-coordinator-response-crashes-silo.md) | One malformed response of a coordinator ended a silo |
| [coordinator-stop-refuses-websocket-quorum](bug-coordinator-stop-refuses-websocket-quorum.md) | A coordinator's graceful stop refused questions if silos use WebSockets |
| [corrected-amount-keeps-unrestricted-version](bug-corrected-amount-keeps-unrestricted-version.md) | A corrected amount made a row another row |
| [corrected-pin-not-masked](bug-corrected-pin-not-masked.md) | A corrected PIN was quoted |
| [corrected-row-leaves-original-after-marking](bug-corrected-row-leaves-original-after-marking.md) | A corrected row's original stayed searchable after its marking |
| [correction-escapes-retraction-keys](bug-correction-escapes-retraction-keys.md) | A correction during a retraction escaped its content keys |
| [correction-of-shifted-row-keeps-old-version](bug-correction-of-shifted-row-keeps-old-version.md) | A shifted row's correction kept the wrong version |
| [corrupt-answer-stops-all-questions](bug-corrupt-answer-stops-all-questions.md) | One corrupt answer stopped all questions |
| [costly-question-stalls-all-silos](bug-costly-question-stalls-all-silos.md) | One question stalled every silo |
| [count-of-111-withheld-as-filing](bug-count-of-111-withheld-as-filing.md) | A count of 111 was withheld as a filing |
| [cr-mailbox-undoes-retraction](bug-cr-mailbox-undoes-retraction.md) | A mailbox with CR line ends undid a retraction |
| [css-table-separates-values-from-labels](bug-css-table-separates-values-from-labels.md) | A CSS table moved values away from their labels |
| [customer-as-payee-or-check-writer-is-not-searched](bug-customer-as-payee-or-check-writer-is-not-searched.md) | A customer who was the payee or wrote a bad check was withheld |
| [daily-export-replaces-distinct-labelled-rows](bug-daily-export-replaces-distinct-labelled-rows.md) | An overwritten file replaced many distinct rows |
| [date-phrase-read-as-other-range](bug-date-phrase-read-as-other-range.md) | A date phrase was read as another range |
| [decayed-index-column](bug-decayed-index-column.md) | A decayed index column can change answers (replaced) |
| [deceived-customers-source-account-is-sent](bug-deceived-customers-source-account-is-sent.md) | A deceived customer's source account was sent |
| [deception-cue-sends-relatives-values](bug-deception-cue-sends-relatives-values.md) | A relative's values were sent as the offender's |
| [decorated-marking-column-ignored](bug-decorated-marking-column-ignored.md) | A marking column with a prefix or suffix marked nothing |
| [delayed-request-charged-twice](bug-delayed-request-charged-twice.md) | A request that a partition delayed was charged again |
| [deleted-controls-file-lifts-veto](bug-deleted-controls-file-lifts-veto.md) | A deleted controls file lifted a pause and a veto |
| [deleted-release-log-keeps-releasing](bug-deleted-release-log-keeps-releasing.md) | Releases reached no file after the open one was deleted |
| [deleted-segment-not-repaired](bug-deleted-segment-not-repaired.md) | A deleted segment or catalog stopped the next start |
| [delisted-address-keeps-link](bug-delisted-address-keeps-link.md) | A silo kept its link to a delisted address |
| [denied-box-or-card-status-restricts-note](bug-denied-box-or-card-status-restricts-note.md) | A denied box after a bar restricted a note |
| [denied-or-foreign-marking-restricts-record](bug-denied-or-foreign-marking-restricts-record.md) | An unchecked box restricted a record |
| [denied-pattern-is-full-match](bug-denied-pattern-is-full-match.md) | A record that denied the pattern was a full match |
| [denied-question-is-full-match](bug-denied-question-is-full-match.md) | A checklist's "No" did not deny its question |
| [descriptor-shortage-stops-silo-as-corrupt](bug-descriptor-shortage-stops-silo-as-corrupt.md) | A failed read of a trust file was reported as corruption |
| [disjoint-dates-refusal](bug-disjoint-dates-refusal.md) | The refusal of two disjoint date ranges did not name them |
| [dry-run-ignores-stored-records](bug-dry-run-ignores-stored-records.md) | `--dry-run` did not predict a refused ID |
| [duplicate-members-poison-key-rotation](bug-duplicate-members-poison-key-rotation.md) | One unauthenticated request made the next storage key need every share |
| [earlier-start-fences-standby](bug-earlier-start-fences-standby.md) | An earlier start fenced the later standby |
| [early-stop-loses-upgrade-baseline](bug-early-stop-loses-upgrade-baseline.md) | A stop just after an upgrade left the ledger without its baseline |
| [edited-comment-undoes-row-retraction](bug-edited-comment-undoes-row-retraction.md) | An edited comment undid a row's retraction |
| [edited-copy-without-identifier-survives-marking](bug-edited-copy-without-identifier-survives-marking.md) | An edited row's earlier copy survives its marking |
| [edited-row-of-old-release-is-not-replaced](bug-edited-row-of-old-release-is-not-replaced.md) | An edited row of 0.3.0 was kept beside its new version |
| [edited-row-without-shared-value](bug-edited-row-without-shared-value.md) | An edit removed all that linked a row without an ID to its version |
| [edited-rows-exchange-ids](bug-edited-rows-exchange-ids.md) | Edited rows of one template exchanged their IDs |
| [editor-labelled-ssn-finds-nothing](bug-editor-labelled-ssn-finds-nothing.md) | A labelled SSN or card in the editor found nothing |
| [editor-saves-removed-added-ssn](bug-editor-saves-removed-added-ssn.md) | An SSN that was added and removed in the editor was saved |
| [editor-turns-account-into-required-lookup](bug-editor-turns-account-into-required-lookup.md) | The editor made every 16-digit account a charged lookup |
| [editor-value-searched-literally-gives-all-clear](bug-editor-value-searched-literally-gives-all-clear.md) | A value typed in the console's editor gave a false all-clear |
| [either-question-becomes-conjunction](bug-either-question-becomes-conjunction.md) | A question for either subject needed both |
| [empty-table-heads-following-form](bug-empty-table-heads-following-form.md) | An empty table's header labelled a form |
| [encoding-option-undoes-retraction](bug-encoding-option-undoes-retraction.md) | `--encoding` spoiled the first column of a Unicode file |
| [entra-revocation-misses-api-id-of-0-3-0](bug-entra-revocation-misses-api-id-of-0-3-0.md) | Revoking an Entra ID user's API ID of 0.3.0 left their console access |
| [entra-sign-in-escapes-revocation](bug-entra-sign-in-escapes-revocation.md) | A sign-in ended an Entra ID user's revocation |
| [entra-sign-in-loses-saved-answers](bug-entra-sign-in-loses-saved-answers.md) | A first sign-in took an Entra ID user's answers and watches |
| [equals-line-decodes-key-values](bug-equals-line-decodes-key-values.md) | An underline of equals signs corrupted every `key=value` |
| [exemption-reveals-card-digits-or-code](bug-exemption-reveals-card-digits-or-code.md) | Two exemptions revealed a card's digits or code |
| [exemption-shows-security-code-or-ssn](bug-exemption-shows-security-code-or-ssn.md) | Two exemptions showed a security code or an SSN |
| [expired-policy-cannot-be-renewed](bug-expired-policy-cannot-be-renewed.md) | An expired policy could not be renewed after a restart |
| [export-log-ignores-longer-archive-copy](bug-export-log-ignores-longer-archive-copy.md) | `export-log --archive` ignored the complete copy of a file |
| [export-log-misses-releases-during-store-partition](bug-export-log-misses-releases-during-store-partition.md) | A silo that was cut off from the stores released without an anchor |
| [export-log-omits-recipients-after-lost-key](bug-export-log-omits-recipients-after-lost-key.md) | After a lost ledger, an incomplete report exited with 0 |
| [export-log-omits-standby-releases](bug-export-log-omits-standby-releases.md) | `export-log` on a former primary omitted the standby's releases |
| [export-log-on-stopped-standby-omits-releases](bug-export-log-on-stopped-standby-omits-releases.md) | `export-log` on a prepared standby omitted releases |
| [failed-cluster-up-stops-running-cluster](bug-failed-cluster-up-stops-running-cluster.md) | A mistyped archive stopped a running cluster |
| [failed-import-keeps-retracted-text](bug-failed-import-keeps-retracted-text.md) | `compact` left the segment of a failed import |
| [failed-import-omits-notices](bug-failed-import-omits-notices.md) | An import that ended with an error omitted its last notices |
| [failed-repeat-reuses-old-screening](bug-failed-repeat-reuses-old-screening.md) | After a failed repeat, the next screening reported old results |
| [failed-retraction-discards-correction](bug-failed-retraction-discards-correction.md) | After a failed retraction, a correction had no effect |
| [failed-retraction-undoes-next-retraction](bug-failed-retraction-undoes-next-retraction.md) | One failed sync undid the next retraction |
| [fault-scenarios-at-120-silos](bug-fault-scenarios-at-120-silos.md) | Three fault scenarios fail with 120 silos (open) |
| [female-offenders-values-read-as-victims](bug-female-offenders-values-read-as-victims.md) | A female offender's values were read as the victim's |
| [file-of-directory-cannot-correct-its-records](bug-file-of-directory-cannot-correct-its-records.md) | A file of an imported directory could not correct its records |
| [fixed-width-fields-hide-values](bug-fixed-width-fields-hide-values.md) | Fields without separators hid an account and showed a card |
| [flowed-mail-splits-values](bug-flowed-mail-splits-values.md) | Flowed mail split its values |
| [footer-releases-forwarded-advice](bug-footer-releases-forwarded-advice.md) | Counsel's forwarded mail was quoted below a stock footer |
| [footer-with-other-subject-hides-thread](bug-footer-with-other-subject-hides-thread.md) | A footer that does not say `this email` withheld the earlier messages |
| [footer-withholds-attachment](bug-footer-withholds-attachment.md) | A mail's footer withheld its attachments |
| [footnote-after-punctuation-hides-holder](bug-footnote-after-punctuation-hides-holder.md) | A footnote after a period hid an account |
| [form-field-and-long-legend-lose-marking](bug-form-field-and-long-legend-lose-marking.md) | A form's field or check box marked nothing |
| [formatted-cell-crashes-import](bug-formatted-cell-crashes-import.md) | One formatted cell crashed the import |
| [former-id-blocks-restriction](bug-former-id-blocks-restriction.md) | A retracted former ID blocked a stored row's restriction |
| [former-id-blocks-stored-record](bug-former-id-blocks-stored-record.md) | A retracted former ID stopped a recovery |
| [frame-burst-stops-enclave](bug-frame-burst-stops-enclave.md) | A burst of small frames stopped an enclave |
| [full-disk-hides-failed-watch](bug-full-disk-hides-failed-watch.md) | On a full disk, a watch failed silently and a request was asked twice |
| [full-export-cannot-redact-after-deleted-row](bug-full-export-cannot-redact-after-deleted-row.md) | A full export could not redact a row next to a deleted one |
| [gateway-casework-wrong-results](bug-gateway-casework-wrong-results.md) | Cases, watches and screenings showed wrong results |
| [gateway-keeps-incomplete-requests](bug-gateway-keeps-incomplete-requests.md) | The gateway kept a connection with unfinished headers |
| [group-heading-marks-nothing](bug-group-heading-marks-nothing.md) | A group heading marked nothing |
| [group-heading-marks-unrelated-column](bug-group-heading-marks-unrelated-column.md) | A group heading marked an unrelated column |
| [grouped-report-marks-first-row](bug-grouped-report-marks-first-row.md) | A grouped report marked only a group's first row |
| [grown-mailbox-undoes-merged-retraction](bug-grown-mailbox-undoes-merged-retraction.md) | A grown mailbox undid the retraction of merged messages |
| [hash-key-blocks-own-ids](bug-hash-key-blocks-own-ids.md) | A retraction blocked a member's other IDs that looked derived |
| [heading-above-header-restricts-whole-table](bug-heading-above-header-restricts-whole-table.md) | A row above the header restricted a whole table |
| [health-word-in-company-name-gives-wrong-holders](bug-health-word-in-company-name-gives-wrong-holders.md) | A health term in a company's name is masked (open) |
| [hedged-or-repeated-reply-not-masked](bug-hedged-or-repeated-reply-not-masked.md) | A secret was quoted after "I think it's", or when it was read back |
| [hedged-security-answer-is-quoted](bug-hedged-security-answer-is-quoted.md) | A hedged security answer was quoted |
| [highlight-splits-identifier](bug-highlight-splits-identifier.md) | A highlight divided an identifier |
| [html-layout-separates-value-from-label](bug-html-layout-separates-value-from-label.md) | HTML forms and grids separated values from their labels |
| [html-paragraphs-and-tabs-read-as-rows](bug-html-paragraphs-and-tabs-read-as-rows.md) | Paragraphs and tabs were read as a table's rows |
| [html-visibility-misjudged](bug-html-visibility-misjudged.md) | HTML: visible text was dropped, and hidden text quoted |
| [idle-connections-stop-gateway](bug-idle-connections-stop-gateway.md) | Idle connections used up a gateway's descriptors |
| [idle-posts-block-vetoes-and-votes](bug-idle-posts-block-vetoes-and-votes.md) | Idle POSTs kept out every veto, proposal and policy |
| [import-during-recovery-overwritten](bug-import-during-recovery-overwritten.md) | A repeated import overwrote a new one |
| [import-during-recovery-replaces-distinct-record](bug-import-during-recovery-replaces-distinct-record.md) | A new record replaced a missing one during a recovery |
| [incidental-date-becomes-filter](bug-incidental-date-becomes-filter.md) | An incidental date became a filter |
| [inclusive-phrase-becomes-exclusion](bug-inclusive-phrase-becomes-exclusion.md) | An inclusive phrase or a comment became an exclusion |
| [incremental-export-confuses-rows](bug-incremental-export-confuses-rows.md) | Incremental exports of rows without an ID can lose a row or keep a redacted one (open) |
| [indirect-statement-not-withheld](bug-indirect-statement-not-withheld.md) | An indirect statement about a filing was quoted |
| [inferred-id-replaces-explicit-id](bug-inferred-id-replaces-explicit-id.md) | An inferred ID replaced a record that had an explicit one |
| [inserted-name-breaks-birth-date-and-values](bug-inserted-name-breaks-birth-date-and-values.md) | The inserted whole name hid a birth date and joined two people |
| [instruction-sheet-restricts-whole-workbook](bug-instruction-sheet-restricts-whole-workbook.md) | A sheet of instructions restricted its workbook |
| [interrupted-import-counts-as-repeated](bug-interrupted-import-counts-as-repeated.md) | An interrupted import counted as repeated |
| [interrupted-import-overwrites-later-correction](bug-interrupted-import-overwrites-later-correction.md) | A failed import overwrote a later one |
| [interrupted-screening-keeps-sending](bug-interrupted-screening-keeps-sending.md) | An interrupted screening went on sending |
| [jira-table-shifts-headings](bug-jira-table-shifts-headings.md) | A Jira table's headings labelled the wrong cells |
| [joint-account-title-misses-owner](bug-joint-account-title-misses-owner.md) | A joint account's title missed its first owner |
| [json-case-children-become-documents](bug-json-case-children-become-documents.md) | A case's transactions became documents |
| [json-envelope-imported-as-one-record](bug-json-envelope-imported-as-one-record.md) | An envelope with a description lost its records |
| [justified-pdf-paragraph-read-as-table](bug-justified-pdf-paragraph-read-as-table.md) | A justified paragraph was read as a table |
| [label-hides-next-sentences-account](bug-label-hides-next-sentences-account.md) | A label hid the next sentence's account, and missed a name in capitals |
| [labelled-row-returns-without-identifier-column](bug-labelled-row-returns-without-identifier-column.md) | A retracted row with a label returned without its identifier |
| [labelled-secret-formats-not-masked](bug-labelled-secret-formats-not-masked.md) | Passwords and identity numbers were quoted in system formats |
| [large-file-keeps-old-reading-after-upgrade](bug-large-file-keeps-old-reading-after-upgrade.md) | A large file kept its old reading after the upgrade |
| [late-reply-hides-share](bug-late-reply-hides-share.md) | A late reply emptied the share dialog's list |
| [latency-rise-refuses-waiting-calls](bug-latency-rise-refuses-waiting-calls.md) | A longer round trip failed calls that waited for all silos |
| [later-pause-loses-to-clock-skew](bug-later-pause-loses-to-clock-skew.md) | A later pause lost to an earlier resume |
| [later-unrelated-change-sends-victims-contact](bug-later-unrelated-change-sends-victims-contact.md) | An unrelated change sent a victim's telephone |
| [lawyers-signature-not-recognized-below-footer](bug-lawyers-signature-not-recognized-below-footer.md) | Some lawyers' signatures were not recognized |
| [legal-link-or-payee-line-hides-thread](bug-legal-link-or-payee-line-hides-thread.md) | A link named `Legal` counted as a lawyer's signature |
| [legend-after-banner-releases-privileged-body](bug-legend-after-banner-releases-privileged-body.md) | A legend after any sentence no longer withheld the mail's body |
| [legend-before-number-or-initial-lost](bug-legend-before-number-or-initial-lost.md) | `SAR - No. 31000123` was read as a denied flag |
| [legend-beside-empty-box-or-null-lost](bug-legend-beside-empty-box-or-null-lost.md) | A legend beside empty boxes was lost |
| [legend-in-ruled-pdf-cell-lost](bug-legend-in-ruled-pdf-cell-lost.md) | A legend in a table's cell marked nothing |
| [letter-spaced-pdf-split](bug-letter-spaced-pdf-split.md) | A letter-spaced PDF was read letter by letter |
| [license-label-forms-not-masked](bug-license-label-forms-not-masked.md) | Rarer forms of a label masked nothing |
| [line-joining-loses-or-leaks-values](bug-line-joining-loses-or-leaks-values.md) | Joined lines lost labels and values |
| [listed-value-form-not-found](bug-listed-value-form-not-found.md) | Attached characters hid a value |
| [long-command-reorders-earlier-files](bug-long-command-reorders-earlier-files.md) | A long command reordered the files beside it |
| [long-cr-mailbox-crashes-import](bug-long-cr-mailbox-crashes-import.md) | A long mailbox with CR line ends crashed the import |
| [long-notice-list-freezes-gateway](bug-long-notice-list-freezes-gateway.md) | A long list of notices froze a gateway |
| [long-questions-wait-without-limit](bug-long-questions-wait-without-limit.md) | An overload of long questions took up to 32 s a call |
| [lost-key-recovery-drops-controls](bug-lost-key-recovery-drops-controls.md) | The steps for a lost key lifted the member's blocks |
| [lower-case-prose-fully-matches-misspelled-name](bug-lower-case-prose-fully-matches-misspelled-name.md) | Lower-case prose fully matched a similar name |
| [mail-disclaimer-withholds-earlier-messages](bug-mail-disclaimer-withholds-earlier-messages.md) | A stock mail disclaimer withheld the thread below it |
| [mail-label-of-other-subject-marks-message](bug-mail-label-of-other-subject-marks-message.md) | A mailbox's label restricted its messages |
| [mapped-identity-column-not-masked](bug-mapped-identity-column-not-masked.md) | A declared identity column was quoted |
| [marked-redacted-row-keeps-original](bug-marked-redacted-row-keeps-original.md) | A row that is marked and redacted keeps its original |
| [marked-row-replaces-distinct-labelled-row](bug-marked-row-replaces-distinct-labelled-row.md) | A marked row without an identifier replaces another file's |
| [marked-row-replaces-whole-group](bug-marked-row-replaces-whole-group.md) | One marked row replaces every row of its group |
| [marked-template-row-erases-another-account](bug-marked-template-row-erases-another-account.md) | A marked row withheld another account's row of the same template |
| [marking-column-lost-with-prefix-or-preceding-word](bug-marking-column-lost-with-prefix-or-preceding-word.md) | A fix lost the markings of `sar_submitted` and `FLG_RESTRICTED` |
| [marking-column-with-party-word-ignored](bug-marking-column-with-party-word-ignored.md) | A marking column that names a party marked nothing |
| [marking-column-with-unlisted-word-ignored](bug-marking-column-with-unlisted-word-ignored.md) | A marking column with one unknown word marked nothing |
| [marking-erases-customers-calls-in-other-files](bug-marking-erases-customers-calls-in-other-files.md) | A marking erased its customer's calls in other files |
| [marking-erases-other-calls-about-account](bug-marking-erases-other-calls-about-account.md) | A marking erases the other calls about its account |
| [marking-leaves-copy-from-dated-export](bug-marking-leaves-copy-from-dated-export.md) | A dated export's edited comment left a second copy |
| [marking-leaves-labelled-copy-of-dated-export](bug-marking-leaves-labelled-copy-of-dated-export.md) | A restriction left a labelled row's earlier copy |
| [mask-hides-ordinary-value](bug-mask-hides-ordinary-value.md) | A mask hid an ordinary value without notice |
| [masked-word-missed-without-notice](bug-masked-word-missed-without-notice.md) | A masked word of a pattern or an address was missed without a notice |
| [matching-typed-part-is-refused](bug-matching-typed-part-is-refused.md) | The check of typed parts refused some that matched |
| [mbox-messages-lost](bug-mbox-messages-lost.md) | An mbox file gave only its first message |
| [mbox-separator-without-time](bug-mbox-separator-without-time.md) | An mbox whose separators have no time was one message |
| [member-fills-store-disks](bug-member-fills-store-disks.md) | One member could fill every store's disk |
| [member-frame-stalls-aggregators](bug-member-frame-stalls-aggregators.md) | One member's frame stopped every aggregator |
| [member-phrase-missed-in-chinese](bug-member-phrase-missed-in-chinese.md) | A member's phrase was not withheld inside Chinese text |
| [memo-legend-after-cover-mail-releases-advice](bug-memo-legend-after-cover-mail-releases-advice.md) | A memo's legend after a cover mail was read as a footer |
| [message-table-masks-next-senders-text](bug-message-table-masks-next-senders-text.md) | A phishing text in a table masked the next sender's message |
| [middle-name-takes-surname-link](bug-middle-name-takes-surname-link.md) | A middle name took the surname's link |
| [missing-open-log-file-stops-store](bug-missing-open-log-file-stops-store.md) | A store did not recover from the loss of its open log file |
| [misspelled-lower-case-name-missed](bug-misspelled-lower-case-name-missed.md) | A misspelled name of ordinary lower-case words was missed |
| [modern-css-conceals-text](bug-modern-css-conceals-text.md) | Text that newer CSS conceals was quoted |
| [month-before-sar-is-read-as-given-name](bug-month-before-sar-is-read-as-given-name.md) | `JUNE SAR` was read as a person |
| [move-back-after-accept-loss-reverts-restriction](bug-move-back-after-accept-loss-reverts-restriction.md) | Moving back after `accept-loss` reverted a restriction |
| [move-back-hides-arrival-from-watch](bug-move-back-hides-arrival-from-watch.md) | Moving back hid a record from watches |
| [moved-files-in-order-keep-oldest-version](bug-moved-files-in-order-keep-oldest-version.md) | Moved files in their original order left the oldest version |
| [moved-large-files-revert-restrictions](bug-moved-large-files-revert-restrictions.md) | Moved files of over 2,000 rows reverted later restrictions |
| [name-ending-in-born-drops-date-filter](bug-name-ending-in-born-drops-date-filter.md) | A name that ends in `born` cancelled a date filter |
| [name-fragment-matches-other-parties](bug-name-fragment-matches-other-parties.md) | A fragment of a name matched other parties |
| [name-in-separate-fields-not-found](bug-name-in-separate-fields-not-found.md) | A name in separate fields was not found |
| [named-file-reverts-after-early-recovery](bug-named-file-reverts-after-early-recovery.md) | A named file replaced text after another had completed the recovery |
| [named-legacy-file-reverts-after-recovery](bug-named-legacy-file-reverts-after-recovery.md) | A named file of 0.3.0 replaced text after another had completed the recovery |
| [namesake-exclusion-removes-subject](bug-namesake-exclusion-removes-subject.md) | Excluding a namesake excluded the subject |
| [narrative-cue-sends-cleared-person-or-drops-party](bug-narrative-cue-sends-cleared-person-or-drops-party.md) | New cues sent a cleared person and withheld a party |
| [narrative-misses-holder](bug-narrative-misses-holder.md) | A narrative missed the holder of its scheme |
| [narrative-question-mark-sends-victim-values](bug-narrative-question-mark-sends-victim-values.md) | A question mark sent the victim's SSN to every member |
| [narrative-request-read-as-aside](bug-narrative-request-read-as-aside.md) | A narrative's request was read as an aside |
| [narrative-sends-own-people](bug-narrative-sends-own-people.md) | A narrative sent the asker's own people |
| [narrative-sends-victim-values](bug-narrative-sends-victim-values.md) | A narrative sent the victim's details |
| [narrative-sends-victims-contact-and-account](bug-narrative-sends-victims-contact-and-account.md) | A narrative sent its victim's telephone, e-mail address, home and account |
| [narrowed-marking-rules-release-restricted-rows](bug-narrowed-marking-rules-release-restricted-rows.md) | Exceptions to the marking rules released restricted records |
| [negated-label-restricts-whole-file](bug-negated-label-restricts-whole-file.md) | `Restricted`, `No` in a title restricted every record |
| [negated-or-prefixed-field-restricts-record](bug-negated-or-prefixed-field-restricts-record.md) | A fix restricted `not_restricted` and `device_restricted` |
| [new-export-after-upgrade-loses-correction](bug-new-export-after-upgrade-loses-correction.md) | A new export was taken for an earlier release's file |
| [new-keys-undo-renewal](bug-new-keys-undo-renewal.md) | New keys undid a renewal |
| [new-label-forms-misread-neighbors](bug-new-label-forms-misread-neighbors.md) | New label forms misread similar text |
| [new-member-reads-removed-members-answers](bug-new-member-reads-removed-members-answers.md) | A newcomer under a removed member's name read that member's answers |
| [new-rejections-refuse-ordinary-rows](bug-new-rejections-refuse-ordinary-rows.md) | New rejections refused ordinary rows |
| [new-row-shares-label-with-retracted-row](bug-new-row-shares-label-with-retracted-row.md) | A new row was skipped for a retracted row's label (partly open) |
| [new-secret-rules-hide-ordinary-values](bug-new-secret-rules-hide-ordinary-values.md) | Rules for implied secrets hid an address, an amount and a name |
| [new-subject-reading-loses-holder](bug-new-subject-reading-loses-holder.md) | New readings of a subject lost its holder |
| [newest-first-export-keeps-restricted-row](bug-newest-first-export-keeps-restricted-row.md) | An edited row without an identifier stayed quoted |
| [nightly-directory-keeps-old-readings](bug-nightly-directory-keeps-old-readings.md) | A nightly directory kept its old readings, except the first night's |
| [nul-in-question-raises-index-error](bug-nul-in-question-raises-index-error.md) | A NUL in a question raised `IndexError` |
| [number-that-offender-called-is-sent](bug-number-that-offender-called-is-sent.md) | A victim's telephone was sent after `He called` |
| [number-that-victim-called-is-not-searched](bug-number-that-victim-called-is-not-searched.md) | The number that a victim called is not searched (open) |
| [numbered-company-cannot-be-paged](bug-numbered-company-cannot-be-paged.md) | The editor refused a company with a number |
| [numeric-party-cell-not-found](bug-numeric-party-cell-not-found.md) | An identifier that was held as a number lost digits |
| [offenders-account-or-ip-after-weak-object-is-not-searched](bug-offenders-account-or-ip-after-weak-object-is-not-searched.md) | An offender's account or IP address after `her` was not searched |
| [offenders-contact-after-brand-is-not-searched](bug-offenders-contact-after-brand-is-not-searched.md) | An offender's contact after a brand was not searched |
| [offenders-payment-address-after-second-her-is-not-searched](bug-offenders-payment-address-after-second-her-is-not-searched.md) | An offender's account after a second `her` is not searched (open) |
| [offenders-records-read-as-victims](bug-offenders-records-read-as-victims.md) | An offender's records were read as the victim's |
| [offenders-value-after-had-her-is-withheld](bug-offenders-value-after-had-her-is-withheld.md) | An offender's value after `had her` was not searched |
| [offenders-value-after-verb-and-her-is-not-searched](bug-offenders-value-after-verb-and-her-is-not-searched.md) | An offender's value after a verb and `her` was withheld |
| [old-backup-reinstates-merged-messages](bug-old-backup-reinstates-merged-messages.md) | A backup of 0.3.0 reinstated a retracted message inside a merged document |
| [one-archive-credentials-stop-service](bug-one-archive-credentials-stop-service.md) | One archive's credentials failed every archived fetch |
| [option-object-loses-marking](bug-option-object-loses-marking.md) | A pick list's option lost its marking |
| [ordinary-flag-column-marks-row](bug-ordinary-flag-column-marks-row.md) | A product's flag restricted its row |
| [ordinary-number-near-card-or-pin-lost](bug-ordinary-number-near-card-or-pin-lost.md) | A price and an account were masked and not found |
| [other-city-in-json-is-full-match](bug-other-city-in-json-is-full-match.md) | An address in pasted JSON matches another city (replaced) |
| [other-party-qualifier-removes-holder](bug-other-party-qualifier-removes-holder.md) | Another party's birth date or routing number removed the holder |
| [outage-reports-stale-quorum-refusal](bug-outage-reports-stale-quorum-refusal.md) | An outage was reported with an old `quorum_not_met` |
| [overload-on-10-cpus](bug-overload-on-10-cpus.md) | The overload scenarios fail on 10 CPUs |
| [overloaded-client-refuses-fetches](bug-overloaded-client-refuses-fetches.md) | An overloaded client refused fetches |
| [oversized-record-fails-whole-batch](bug-oversized-record-fails-whole-batch.md) | One request failed the other questions of its batch |
| [padded-id-undoes-retraction](bug-padded-id-undoes-retraction.md) | A padded ID undid a retraction |
| [padded-policy-stops-service](bug-padded-policy-stops-service.md) | One member padded a policy's signatures, and clients got no answer |
| [page-number-or-product-marks-record](bug-page-number-or-product-marks-record.md) | A page number restricted a file |
| [paging-ends-before-last-record](bug-paging-ends-before-last-record.md) | Paging ended before the last record |
| [part-of-card-confirmed-without-charge](bug-part-of-card-confirmed-without-charge.md) | A long part of an unlabelled card can be confirmed without a charge |
| [partition-refuses-question-with-exclusion](bug-partition-refuses-question-with-exclusion.md) | One lost link refused the questions that exclude a silo |
| [password-after-event-label-confirmed-by-guess](bug-password-after-event-label-confirmed-by-guess.md) | A password after an event could be confirmed |
| [past-retirement-date-stops-service](bug-past-retirement-date-stops-service.md) | A retirement date in the past stopped the service |
| [pasted-alert-list-withholds-its-note](bug-pasted-alert-list-withholds-its-note.md) | A pasted list of alerts restricted its note |
| [pasted-list-items-merge-or-split](bug-pasted-list-items-merge-or-split.md) | Items of a pasted list were split or merged |
| [patients-condition-quoted-in-company-name](bug-patients-condition-quoted-in-company-name.md) | A customer's condition was quoted in a company's name |
| [pause-succeeds-but-silo-releases](bug-pause-succeeds-but-silo-releases.md) | `pause` and `block` exited with 0 while the silo released |
| [paused-coordinator-cuts-websocket-silos](bug-paused-coordinator-cuts-websocket-silos.md) | One paused coordinator cut off the WebSocket silos |
| [paused-coordinator-fails-waiting-calls](bug-paused-coordinator-fails-waiting-calls.md) | A paused coordinator failed calls that waited for all silos |
| [paused-coordinator-refuses-question-early](bug-paused-coordinator-refuses-question-early.md) | A paused coordinator rarely gets a question refused within a second (open) |
| [paused-coordinator-refuses-websocket-questions](bug-paused-coordinator-refuses-websocket-questions.md) | One paused coordinator refused questions when silos used WebSockets |
| [pay-yourself-scam-sends-victims-contact](bug-pay-yourself-scam-sends-victims-contact.md) | A victim's contact was sent in a pay-yourself scam |
| [payers-birth-date-removes-payee](bug-payers-birth-date-removes-payee.md) | A payer's birth date removed the payee's holder |
| [pdf-id-depends-on-earlier-files](bug-pdf-id-depends-on-earlier-files.md) | A PDF's ID in 0.3.0 depends on the files before it |
| [pdf-overhang-joins-words](bug-pdf-overhang-joins-words.md) | A PDF lost the spaces between words |
| [pdf-space-fix-changes-id-without-alias](bug-pdf-space-fix-changes-id-without-alias.md) | Keeping a PDF's spaces undid its retraction |
| [pdf-table-with-close-columns-not-masked](bug-pdf-table-with-close-columns-not-masked.md) | A PDF's table with close columns lost its headings |
| [pdf-title-and-empty-cell-shift-headings](bug-pdf-title-and-empty-cell-shift-headings.md) | A title and an empty cell shifted a PDF's headings |
| [pending-export-is-taken-for-repetition](bug-pending-export-is-taken-for-repetition.md) | An export of the downtime was taken for a repetition |
| [phrase-across-a-cut](bug-phrase-across-a-cut.md) | A phrase was missed where the index divided its record |
| [phrase-respaced-twice](bug-phrase-respaced-twice.md) | A phrase that was respaced in two places was missed |
| [phrase-spacing-not-ignored](bug-phrase-spacing-not-ignored.md) | A phrase depended on spacing |
| [placeholder-of-another-table-erases-row](bug-placeholder-of-another-table-erases-row.md) | A placeholder erased another table's row |
| [placeholder-or-other-field-contradicts-subject](bug-placeholder-or-other-field-contradicts-subject.md) | A placeholder or another field removed a holder |
| [placeholder-with-offset-date-erases-another-tables-row](bug-placeholder-with-offset-date-erases-another-tables-row.md) | A placeholder dated at local midnight withheld another table's row |
| [plain-html-rows-take-menu-as-header](bug-plain-html-rows-take-menu-as-header.md) | A row of tabs labelled a form below it |
| [plural-or-numbered-category-column-ignored](bug-plural-or-numbered-category-column-ignored.md) | A `Categories` column marked nothing |
| [policy-status-passes-paused-replica](bug-policy-status-passes-paused-replica.md) | `policy status` passed a paused replica |
| [positioned-cover-reveals-html-text](bug-positioned-cover-reveals-html-text.md) | Text below a positioned box of an HTML page is quoted |
| [prepare-upgrade-reuses-stale-review](bug-prepare-upgrade-reuses-stale-review.md) | A repeated `prepare-upgrade` reused its first review |
| [privilege-legend-lost](bug-privilege-legend-lost.md) | A visible legend did not mark its file |
| [privilege-legend-read-as-footer](bug-privilege-legend-read-as-footer.md) | A lawyer's legend was read as a footer |
| [prompt-connective-unmasks-reply](bug-prompt-connective-unmasks-reply.md) | A prompt with `and` showed its reply |
| [proposal-ignores-lapsed-member](bug-proposal-ignores-lapsed-member.md) | A proposal counted a lapsed member toward the quorum |
| [proxy-never-loads-late-credentials](bug-proxy-never-loads-late-credentials.md) | A proxy that started without credentials never loaded them |
| [purpose-with-name-reaches-logs](bug-purpose-with-name-reaches-logs.md) | A purpose with a name reached other members' logs |
| [question-drops-identifier-without-notice](bug-question-drops-identifier-without-notice.md) | An identifier beside a subject was dropped |
| [question-inside-story-sends-tax-id](bug-question-inside-story-sends-tax-id.md) | A question inside a narrative sent the victim's tax ID |
| [question-invents-qualifier](bug-question-invents-qualifier.md) | The parser invented a qualifier |
| [quorum-refusal-charged-twice](bug-quorum-refusal-charged-twice.md) | With more than four aggregators, a question without a quorum was charged twice |
| [quorum-refusals-drain-retry-budget](bug-quorum-refusals-drain-retry-budget.md) | One investigator's quorum refusals used up a shared client's retries |
| [quoted-field-unmasks-secret](bug-quoted-field-unmasks-secret.md) | A quoted field showed its second secret |
| [quoted-password-confirmed](bug-quoted-password-confirmed.md) | A stated password in quotation marks could be confirmed |
| [raised-latency-collapses-burst-window](bug-raised-latency-collapses-burst-window.md) | A rise of the link's latency slowed a burst to one call per round trip |
| [readmitted-member-loses-revocations](bug-readmitted-member-loses-revocations.md) | A revoked profile worked again when its member was added back |
| [record-misdated](bug-record-misdated.md) | Records were misdated |
| [record-or-part-lost-with-exit-code-0](bug-record-or-part-lost-with-exit-code-0.md) | Records and parts were lost with exit code 0 |
| [record-parts-dropped](bug-record-parts-dropped.md) | Parts of records were dropped |
| [record-read-as-further-header](bug-record-read-as-further-header.md) | A record was read as a further header |
| [records-dropped-silently](bug-records-dropped-silently.md) | Whole records were dropped or overwritten |
| [records-of-one-command-overwritten](bug-records-of-one-command-overwritten.md) | Records with inferred IDs replaced each other |
| [recovered-documents-refuse-their-own-files](bug-recovered-documents-refuse-their-own-files.md) | Recovered documents refused their own files |
| [recovery-accepts-import-without-options](bug-recovery-accepts-import-without-options.md) | A recovery took a file without its options for a correction |
| [recovery-accepts-superseded-row](bug-recovery-accepts-superseded-row.md) | A recovery took a row that its own command had replaced for a correction |
| [recovery-names-import-forever](bug-recovery-names-import-forever.md) | `status` named one export forever |
| [recovery-of-outdated-record-drops-correction](bug-recovery-of-outdated-record-drops-correction.md) | An outdated document was recovered from the first file that had its ID |
| [recovery-of-resorted-export-fails](bug-recovery-of-resorted-export-fails.md) | A recovery from a sorted export never ended |
| [recovery-order-loses-variant-row](bug-recovery-order-loses-variant-row.md) | Rows with one hash could be recovered only in their first order |
| [recovery-refuses-first-named-variant-row](bug-recovery-refuses-first-named-variant-row.md) | A recovery refused a row that equalled a replaced one |
| [recovery-restores-redacted-original](bug-recovery-restores-redacted-original.md) | A recovery restored the original of a redacted row |
| [recovery-serves-replaced-text](bug-recovery-serves-replaced-text.md) | Following `status` after a restore served replaced text |
| [recovery-takes-legacy-version-for-correction](bug-recovery-takes-legacy-version-for-correction.md) | A recovery took an earlier release's replaced version for a correction |
| [recovery-takes-misread-copy-for-correction](bug-recovery-takes-misread-copy-for-correction.md) | A recovery took a copy without a column for a correction |
| [recovery-with-repeated-rows-never-ends](bug-recovery-with-repeated-rows-never-ends.md) | Identical rows made a recovery endless |
| [redaction-in-later-batch-leaves-original](bug-redaction-in-later-batch-leaves-original.md) | A redaction in a later batch left its original |
| [refund-sends-victims-account](bug-refund-sends-victims-account.md) | The account that received a victim's refund was sent |
| [refunded-transfers-destination-is-not-searched](bug-refunded-transfers-destination-is-not-searched.md) | The destination of a refunded transfer is not searched (partly open) |
| [refusal-leaves-stale-preview](bug-refusal-leaves-stale-preview.md) | A refused question had no preview, or that of earlier text |
| [regressions-of-forms-names-and-requests](bug-regressions-of-forms-names-and-requests.md) | A checked item, a middle name and an early request were lost |
| [reimport-of-moved-file-keeps-old-copy](bug-reimport-of-moved-file-keeps-old-copy.md) | A misread file that had moved was stored twice |
| [removed-file-loses-its-correction](bug-removed-file-loses-its-correction.md) | A repeated directory reverts the correction of a file that has left it (partly open) |
| [removed-member-cannot-write-join-request](bug-removed-member-cannot-write-join-request.md) | A removed member that had rotated its keys could not ask to return |
| [removed-member-fails-export-and-corpus](bug-removed-member-fails-export-and-corpus.md) | A removed member failed `cluster up --corpus` and `export-log` |
| [removed-tax-id-is-saved](bug-removed-tax-id-is-saved.md) | A tax ID that an edit removed was saved |
| [renewal-reinstates-replaced-key](bug-renewal-reinstates-replaced-key.md) | A renewal put a replaced key back in force |
| [repeated-group-label-releases-restricted-rows](bug-repeated-group-label-releases-restricted-rows.md) | A group's repeated label ended the grouping |
| [repeated-join-fails-after-lost-files](bug-repeated-join-fails-after-lost-files.md) | Repeating `join` failed with a key backup from a rotation |
| [repeated-reference-quadratic](bug-repeated-reference-quadratic.md) | A question that repeated a pronoun took quadratic time |
| [repeated-revocations-exhaust-limit](bug-repeated-revocations-exhaust-limit.md) | Repeated revocations used up the limit |
| [replaced-replica-without-archives-reports-ready](bug-replaced-replica-without-archives-reports-ready.md) | A replacement replica without archives reported nothing |
| [reply-after-rejection-masked-as-secret](bug-reply-after-rejection-masked-as-secret.md) | The reply to a new request was masked after a rejected secret |
| [reported-accusation-sends-victims-name](bug-reported-accusation-sends-victims-name.md) | A victim's name was sent as an accused customer's |
| [request-id-lost-with-profile](bug-request-id-lost-with-profile.md) | A repeated `request_id` was asked again after the gateway's profile was replaced |
| [request-without-speaker-unmasks-reply](bug-request-without-speaker-unmasks-reply.md) | A reply without a speaker was quoted |
| [requested-customer-is-not-searched](bug-requested-customer-is-not-searched.md) | A question about the asker's own mule searched nobody |
| [resaved-export-undoes-retraction](bug-resaved-export-undoes-retraction.md) | A retracted record returns when its export is saved again |
| [resent-batch-charges-call-twice](bug-resent-batch-charges-call-twice.md) | A resent batch used up a call's waivers |
| [restart-forgets-missing-import](bug-restart-forgets-missing-import.md) | A restart during a recovery forgot a missing import |
| [restore-accepts-backup-of-lost-key](bug-restore-accepts-backup-of-lost-key.md) | `restore` accepted the backup of a lost key |
| [restore-after-accept-outdated-never-recovers](bug-restore-after-accept-outdated-never-recovers.md) | A restore after `accept-loss --outdated` never recovered |
| [restore-drops-superseded-rows](bug-restore-drops-superseded-rows.md) | After a restore, a listed file reverted corrections |
| [restore-undoes-outdated-restriction](bug-restore-undoes-outdated-restriction.md) | A restore made an outdated document searchable again |
| [restricted-goods-restricts-row](bug-restricted-goods-restricts-row.md) | `Restricted Goods` restricted its row |
| [restricted-label-in-html-footer-lost](bug-restricted-label-in-html-footer-lost.md) | A page with `<footer>Restricted</footer>` was quoted |
| [restricted-label-in-multiline-margin-lost](bug-restricted-label-in-multiline-margin-lost.md) | `Restricted` on its own line of a header marked nothing |
| [restricted-marking-lost](bug-restricted-marking-lost.md) | A restricted row or a SAR lost its marking |
| [restricted-option-disables-other-markings](bug-restricted-option-disables-other-markings.md) | `--column is_restricted=` turned off other markings |
| [restricted-pdf-footer-beside-page-number-lost](bug-restricted-pdf-footer-beside-page-number-lost.md) | A PDF with `Restricted` beside its page number was quoted |
| [restricted-record-changes-grades](bug-restricted-record-changes-grades.md) | A withdrawn record changed grades until compaction |
| [restricted-term-not-withheld](bug-restricted-term-not-withheld.md) | The bank's own subpoena was quoted |
| [resumed-upgrade-import-reverts-corrections](bug-resumed-upgrade-import-reverts-corrections.md) | A resumed import after an upgrade reverted corrections |
| [retired-code-creates-storage-key](bug-retired-code-creates-storage-key.md) | Retired code created the next storage key |
| [retracted-narrative-returns-in-follow-up-row](bug-retracted-narrative-returns-in-follow-up-row.md) | A retracted narrative returned in a follow-up row |
| [retracted-record-returns](bug-retracted-record-returns.md) | A retracted record returned under another derived ID |
| [retracted-row-returns-beside-same-account](bug-retracted-row-returns-beside-same-account.md) | A retracted row returns beside a row with its account |
| [retracted-row-returns-with-masked-account](bug-retracted-row-returns-with-masked-account.md) | A retracted row returned with a masked account |
| [retraction-blocks-rows-with-a-standard-sentence](bug-retraction-blocks-rows-with-a-standard-sentence.md) | A retraction blocked a row that shared one standard sentence |
| [retraction-list-ignores-its-flags](bug-retraction-list-ignores-its-flags.md) | A retraction list's `N` rows were retracted |
| [retraction-list-misread-during-recovery](bug-retraction-list-misread-during-recovery.md) | A retraction list was misread during a recovery |
| [retraction-list-skips-ids](bug-retraction-list-skips-ids.md) | A retraction list skipped stored IDs |
| [retraction-list-title-reads-as-flag-column](bug-retraction-list-title-reads-as-flag-column.md) | A retraction list's title was read as a column of flags |
| [retraction-misses-alias-on-other-machine](bug-retraction-misses-alias-on-other-machine.md) | A failover undid the retraction of an upgraded file |
| [retraction-of-absent-row-blocks-its-label](bug-retraction-of-absent-row-blocks-its-label.md) | Open: retracting an absent row blocks its label |
| [retraction-of-merged-id-misses-messages](bug-retraction-of-merged-id-misses-messages.md) | Retracting merged messages' ID left all but the first |
| [reversed-two-item-reply-unmasks-secret](bug-reversed-two-item-reply-unmasks-secret.md) | A secret that came first in a two-item reply was quoted |
| [revocation-ignored-after-clock-skew](bug-revocation-ignored-after-clock-skew.md) | A revocation had no effect on a profile from a faster clock |
| [revoked-person-reads-screening-hits](bug-revoked-person-reads-screening-hits.md) | A revoked person read a screening's hits |
| [rolling-coordinator-restart-refuses-websocket-questions](bug-rolling-coordinator-restart-refuses-websocket-questions.md) | A rolling restart of the coordinators refused questions if silos use WebSockets |
| [rotate-key-as-root-stops-silo](bug-rotate-key-as-root-stops-silo.md) | `rotate-key` by root made the silo exit |
| [round-code-read-as-amount](bug-round-code-read-as-amount.md) | A round security code was shown as an amount |
| [routing-seeds](bug-routing-seeds.md) | Rare wrongful refusals in the routing simulation |
| [row-id-moves-to-other-record](bug-row-id-moves-to-other-record.md) | A row's ID moved to another record |
| [row-replaces-earlier-row-of-other-file](bug-row-replaces-earlier-row-of-other-file.md) | A row replaced an earlier release's row of another file |
| [row-returns-without-equal-column](bug-row-returns-without-equal-column.md) | A retracted row returned without one of two text columns |
| [ruled-pdf-cell-paragraphs-withheld-together](bug-ruled-pdf-cell-paragraphs-withheld-together.md) | The paragraphs of a cell were withheld together |
| [sar-attachment-after-footer-is-quoted](bug-sar-attachment-after-footer-is-quoted.md) | An attached SAR was quoted below a stock footer |
| [sar-elements-dropped-silently](bug-sar-elements-dropped-silently.md) | A SAR batch's other elements were dropped silently |
| [sar-flag-with-edited-comment-keeps-row](bug-sar-flag-with-edited-comment-keeps-row.md) | A row that became a SAR stayed searchable under its first ID |
| [sar-heading-after-any-line-loses-marking](bug-sar-heading-after-any-line-loses-marking.md) | A SAR's heading below another line marked nothing |
| [sar-heading-below-sentence-loses-marking](bug-sar-heading-below-sentence-loses-marking.md) | A SAR whose heading followed a sentence was quoted |
| [sar-status-sets-no-type](bug-sar-status-sets-no-type.md) | `SAR File Date` and `SAR Status` set no type |
| [scam-subpoena-hides-holder](bug-scam-subpoena-hides-holder.md) | A scammer's subpoena hid a holder |
| [scattered-passage-displaces-full-match](bug-scattered-passage-displaces-full-match.md) | Scattered words displaced a full match (replaced) |
| [scattered-words-hide-exact-phrase](bug-scattered-words-hide-exact-phrase.md) | Passages with scattered words hid the exact phrase |
| [scheme-noun-displaces-pattern-words](bug-scheme-noun-displaces-pattern-words.md) | The noun `kiting` displaced a narrative's pattern words |
| [screening-asks-excluded-silo](bug-screening-asks-excluded-silo.md) | A screening asked an excluded member |
| [screening-cell-searched-as-one-value](bug-screening-cell-searched-as-one-value.md) | A screening cleared a subject whose cell had a role, a product code or an approximate birth date |
| [screening-invalid-routing-number-clears-holder](bug-screening-invalid-routing-number-clears-holder.md) | A screening cleared an account beside an invalid routing number |
| [screening-joins-user-name-and-password](bug-screening-joins-user-name-and-password.md) | A screening searched a user name joined to its neighbor |
| [screening-list-formats-silently-missed](bug-screening-list-formats-silently-missed.md) | Ordinary list formats read as an all-clear |
| [screening-qualifier-of-other-party](bug-screening-qualifier-of-other-party.md) | A screening gave one party's birth date or routing number to another |
| [screening-rejects-ordinary-subjects](bug-screening-rejects-ordinary-subjects.md) | The new checks of a list rejected ordinary subjects |
| [screening-rejects-upper-case-business-name](bug-screening-rejects-upper-case-business-name.md) | A screening dropped the name before a health term |
| [screening-rejects-value-after-email-or-hyphen](bug-screening-rejects-value-after-email-or-hyphen.md) | A fix rejected a phone number after an e-mail address |
| [screening-repeat-drops-hit](bug-screening-repeat-drops-hit.md) | A repeat discarded a hit that it had found |
| [screening-role-word-hides-both-names](bug-screening-role-word-hides-both-names.md) | A screening cleared two people whose names a role word joined |
| [screening-sends-filtered-rows](bug-screening-sends-filtered-rows.md) | A screening sent a workbook's hidden rows |
| [screening-sends-label-instead-of-value](bug-screening-sends-label-instead-of-value.md) | A screening took a labelled value for a password |
| [screening-sends-label-joined-to-value](bug-screening-sends-label-joined-to-value.md) | A screening cleared a number that had a label attached |
| [screening-sends-notes-and-sar-statements](bug-screening-sends-notes-and-sar-statements.md) | A screening sent notes, SAR statements and PINs to every member |
| [screening-sends-sar-numbers-and-passwords](bug-screening-sends-sar-numbers-and-passwords.md) | A screening sent the numbers of SARs, passwords and allegations |
| [screening-sends-unpunctuated-note](bug-screening-sends-unpunctuated-note.md) | A screening sent a note in upper case as part of a name |
| [screening-sends-upper-case-note](bug-screening-sends-upper-case-note.md) | A screening sent a remark in upper case |
| [screening-strings-raises-attribute-error](bug-screening-strings-raises-attribute-error.md) | Screening a list of strings raised AttributeError |
| [screening-strips-letter-into-another-identifier](bug-screening-strips-letter-into-another-identifier.md) | A screening searched a tax ID without its check letter |
| [sdk-calls-hang-forever](bug-sdk-calls-hang-forever.md) | Calls of the SDK never returned |
| [sdk-import-drops-notes-and-keys](bug-sdk-import-drops-notes-and-keys.md) | A case's notes from a program replaced each other |
| [sdk-replay-fails-on-stored-call](bug-sdk-replay-fails-on-stored-call.md) | A program's replay failed at a call that the disk already had |
| [second-answer-holds-limit-exceeded](bug-second-answer-holds-limit-exceeded.md) | A saved second answer held `limit_exceeded` |
| [second-call-about-account-replaces-first](bug-second-call-about-account-replaces-first.md) | A second call about an account replaced the first |
| [second-rotation-overwrites-standby-key](bug-second-rotation-overwrites-standby-key.md) | A second key rotation overwrote the standby's only current key |
| [secret-after-other-value-not-masked](bug-secret-after-other-value-not-masked.md) | A secret after another value was quoted |
| [secret-without-known-label](bug-secret-without-known-label.md) | A secret without a known label is quoted |
| [sequence-number-of-reference-matches-account](bug-sequence-number-of-reference-matches-account.md) | A reference's sequence number matched an account |
| [served-customer-is-sent](bug-served-customer-is-sent.md) | A narrative sent the customer whom the bank served |
| [set-paused-integer-corrupts-controls](bug-set-paused-integer-corrupts-controls.md) | `set_paused(1)` corrupted the controls file |
| [shared-comment-blocks-distinct-rows](bug-shared-comment-blocks-distinct-rows.md) | A standard comment blocked distinct rows |
| [shared-value-blocks-later-rows](bug-shared-value-blocks-later-rows.md) | A retraction blocks all later rows that share its hotline or boilerplate |
| [shipment-word-discloses-sealed-case](bug-shipment-word-discloses-sealed-case.md) | A shipment disclosed a sealed case |
| [short-checklist-reply-negates-pattern](bug-short-checklist-reply-negates-pattern.md) | A reply of No denied a short question's pattern |
| [short-passages-hide-exact-phrase](bug-short-passages-hide-exact-phrase.md) | Short passages hid a record with the exact phrase |
| [short-passages-hide-partial-record](bug-short-passages-hide-partial-record.md) | Short passages hide a record that lacks a word of the pattern (replaced) |
| [short-question-sends-stated-victim](bug-short-question-sends-stated-victim.md) | A short question sent its stated victim as the only subject |
| [short-quorum-query-stalls-others](bug-short-quorum-query-stalls-others.md) | One asker without a quorum turned a paused silo into an outage |
| [short-quotation-drops-identifier](bug-short-quotation-drops-identifier.md) | A short quotation's telephone or account was not searched |
| [silent-provider-delays-every-question](bug-silent-provider-delays-every-question.md) | A silent identity provider delayed every question by 10 s |
| [silo-accepts-commands-of-other-release](bug-silo-accepts-commands-of-other-release.md) | A silo took another release's commands |
| [silo-pause-closes-tunnels](bug-silo-pause-closes-tunnels.md) | A silo's own pause closed healthy tunnels |
| [since-with-two-dates-closes-range](bug-since-with-two-dates-closes-range.md) | `since` with two dates closed the range |
| [slow-link-refuses-burst](bug-slow-link-refuses-burst.md) | A burst behind a slow link was refused |
| [small-command-and-api-errors](bug-small-command-and-api-errors.md) | Small errors of the commands and the API |
| [small-pdf-text-loses-letters](bug-small-pdf-text-loses-letters.md) | Small PDF text lost letters |
| [sorted-answer-gives-invalid-receipt](bug-sorted-answer-gives-invalid-receipt.md) | A sorted answer gave an invalid receipt |
| [split-name-joins-fields-of-two-people](bug-split-name-joins-fields-of-two-people.md) | The name fields of two people were joined |
| [stale-case-share-exposes-answers](bug-stale-case-share-exposes-answers.md) | A stale case share opened answers that nobody shared |
| [stale-progress-answers-new-list](bug-stale-progress-answers-new-list.md) | An abandoned screening's progress answered for another list |
| [stale-request-keys-refuse-first-question](bug-stale-request-keys-refuse-first-question.md) | Stale request keys refused an idle client's first question |
| [stale-watch-hides-all-watches](bug-stale-watch-hides-all-watches.md) | One watch of a former service hid all watches |
| [standard-footer-restricts-ordinary-pdf](bug-standard-footer-restricts-ordinary-pdf.md) | A footer's warning about passwords restricted its file (open for other warnings) |
| [statement-about-secret-hides-next-turn](bug-statement-about-secret-hides-next-turn.md) | A statement about a password masked the next turn |
| [statement-amid-unpunctuated-narrative](bug-statement-amid-unpunctuated-narrative.md) | A restricted statement amid an unpunctuated narrative was quoted |
| [statement-line-read-as-fedwire-id](bug-statement-line-read-as-fedwire-id.md) | A statement's line was read as one code |
| [step-9-after-accept-loss-reverts-restriction](bug-step-9-after-accept-loss-reverts-restriction.md) | An unchanged repetition ended an accepted loss |
| [step-9-restores-superseded-row-without-id](bug-step-9-restores-superseded-row-without-id.md) | A repeated file restored a replaced row without an ID |
| [step-9-reverts-correction-from-other-file](bug-step-9-reverts-correction-from-other-file.md) | A repeated file reverted another file's correction |
| [step-9-reverts-corrections-of-0-2-0](bug-step-9-reverts-corrections-of-0-2-0.md) | A repeated file reverted the corrections of 0.2.0 |
| [step-9-reverts-type-and-shortened-title](bug-step-9-reverts-type-and-shortened-title.md) | A repeated file reverted a corrected type or title |
| [stock-footer-cancels-attachments-legend](bug-stock-footer-cancels-attachments-legend.md) | A stock footer cancelled the legend before it |
| [store-outage-reported-as-quorum](bug-store-outage-reported-as-quorum.md) | An outage of the stores was reported as `quorum_not_met` |
| [store-partition-reported-as-overload](bug-store-partition-reported-as-overload.md) | Silos without stores were reported as an overload |
| [stored-watch-stops-after-typed-part-check](bug-stored-watch-stops-after-typed-part-check.md) | A stored watch failed for all its subjects |
| [stray-quote-merges-tsv-rows](bug-stray-quote-merges-tsv-rows.md) | Two stray quotes merged rows of a TSV |
| [subject-column-of-exported-mail-marks-nothing](bug-subject-column-of-exported-mail-marks-nothing.md) | A privileged subject marked a message, but not its row in an export |
| [subject-homonym-types-message-as-sar](bug-subject-homonym-types-message-as-sar.md) | A homonym in a subject made a message a SAR |
| [subject-spelling-silently-missed](bug-subject-spelling-silently-missed.md) | Ordinary spellings of a subject were missed |
| [superseded-key-skips-new-version](bug-superseded-key-skips-new-version.md) | After the upgrade, an import skipped a row's new type or title |
| [superseded-silo-overwrites-veto](bug-superseded-silo-overwrites-veto.md) | A superseded silo kept erasing its standby's veto |
| [surname-sar-withheld](bug-surname-sar-withheld.md) | A party with the surname Sar was withheld |
| [tag-list-loses-marking](bug-tag-list-loses-marking.md) | A tag list and negative names lost a marking |
| [takeover-contact-on-file-is-not-searched](bug-takeover-contact-on-file-is-not-searched.md) | An offender's contact on file was withheld |
| [tax-id-read-as-routing-number](bug-tax-id-read-as-routing-number.md) | An unlabelled tax ID that is a valid routing number was quoted |
| [text-beside-value-hides-holder](bug-text-beside-value-hides-holder.md) | Text that touched a value hid its holder |
| [throttled-silos](bug-throttled-silos.md) | Silos with just enough CPU time fell behind |
| [timed-caption-splits-restricted-sentence](bug-timed-caption-splits-restricted-sentence.md) | A caption's time divided a restricted sentence |
| [tls-error-fails-archived-fetch](bug-tls-error-fails-archived-fetch.md) | A TLS error of one bucket failed every archived fetch |
| [torn-save-breaks-audit-export](bug-torn-save-breaks-audit-export.md) | A torn commit broke `audit --json` for good |
| [total-row-disables-retraction-flags](bug-total-row-disables-retraction-flags.md) | A total below a list's flags retracted the rows to keep |
| [track-one-card-not-masked](bug-track-one-card-not-masked.md) | A card beside a letter was quoted whole |
| [trailing-box-lowers-confirmed-pattern](bug-trailing-box-lowers-confirmed-pattern.md) | Another field's empty box lowered a full match (partly open) |
| [transcript-reply-secret-not-masked](bug-transcript-reply-secret-not-masked.md) | A transcript with timestamps quoted its secrets |
| [transcript-table-reply-not-masked](bug-transcript-table-reply-not-masked.md) | A transcript in a table quoted its replies |
| [transcript-without-job-name-rejected](bug-transcript-without-job-name-rejected.md) | A Transcribe result without a job name was rejected |
| [truncated-card-misses-identical-record](bug-truncated-card-misses-identical-record.md) | A truncated card missed the identical record |
| [truncated-card-question-finds-nothing](bug-truncated-card-question-finds-nothing.md) | A truncated card found nothing |
| [truncated-retraction-file-crashes-silo](bug-truncated-retraction-file-crashes-silo.md) | A truncated retraction file killed the silo |
| [two-column-table-read-as-properties](bug-two-column-table-read-as-properties.md) | A first table was skipped as a report's properties |
| [two-hung-proxies-fail-archived-fetches](bug-two-hung-proxies-fail-archived-fetches.md) | Two hung proxies of five failed some archived fetches |
| [two-item-prompt-masks-first-item](bug-two-item-prompt-masks-first-item.md) | The first of two requested items was masked, and the secret quoted |
| [two-row-header-loses-marking](bug-two-row-header-loses-marking.md) | A header of two rows lost its marking column |
| [type-option-ignored-for-transcripts](bug-type-option-ignored-for-transcripts.md) | `--type sar` was ignored for transcripts |
| [unauthenticated-policy-pages-stop-service](bug-unauthenticated-policy-pages-stop-service.md) | Unsigned policies from two connections stopped all answers |
| [unavailable-fetch-waits-three-minutes](bug-unavailable-fetch-waits-three-minutes.md) | A fetch from unreachable archives was repeated for minutes |
| [unchanged-import-lost-on-move-back](bug-unchanged-import-lost-on-move-back.md) | An import that changed nothing on the standby was lost on the move back |
| [unchanged-placeholder-erases-rows-that-leave-export](bug-unchanged-placeholder-erases-rows-that-leave-export.md) | A stored placeholder erased the rows that left its export |
| [unchecked-item-before-box-is-full-match](bug-unchecked-item-before-box-is-full-match.md) | An unchecked item of a form was a full match (partly open) |
| [unchecked-reimport-reverts-correction](bug-unchecked-reimport-reverts-correction.md) | Repeating an unchecked import reverted corrections |
| [unit-letter-becomes-direction](bug-unit-letter-becomes-direction.md) | A unit was read as a house number |
| [unlabelled-last-four-misses-card](bug-unlabelled-last-four-misses-card.md) | `****6467` does not find a card (open) |
| [unpunctuated-transcript-withheld-whole](bug-unpunctuated-transcript-withheld-whole.md) | A transcript without punctuation was withheld whole |
| [unquoted-comma-shifts-marking](bug-unquoted-comma-shifts-marking.md) | An unquoted comma moved a marking |
| [unreadable-archive-copy-not-rewritten](bug-unreadable-archive-copy-not-rewritten.md) | A copy whose read failed was never rewritten |
| [unrecognized-party-not-listed](bug-unrecognized-party-not-listed.md) | A party was neither searched nor listed (partly open) |
| [unrestricted-value-restricts-row](bug-unrestricted-value-restricts-row.md) | `0.00` and `Not restricted` restricted a row |
| [update-member-twice-drops-new-keys](bug-update-member-twice-drops-new-keys.md) | Two updates of one member dropped its new keys |
| [updated-contact-on-file-is-withheld](bug-updated-contact-on-file-is-withheld.md) | A contact that an offender put on file was not searched |
| [upgrade-from-0-1-0-undoes-text-file-retraction](bug-upgrade-from-0-1-0-undoes-text-file-retraction.md) | A text file that 0.1.0 retracted returned as rows |
| [upgrade-from-0-2-0-restores-lifted-restriction](bug-upgrade-from-0-2-0-restores-lifted-restriction.md) | An upgrade from 0.2.0 restored a lifted restriction |
| [upgrade-hides-arrival-from-checked-watch](bug-upgrade-hides-arrival-from-checked-watch.md) | An upgrade reset the arrival times |
| [upgrade-ignores-file-of-unchanged-import](bug-upgrade-ignores-file-of-unchanged-import.md) | The upgrade ignored an import that had changed nothing |
| [upgrade-keeps-message-with-marked-attachment](bug-upgrade-keeps-message-with-marked-attachment.md) | A message whose attachment is now marked stayed quoted |
| [upgrade-lists-path-that-leaks](bug-upgrade-lists-path-that-leaks.md) | The upgrade listed paths whose import leaked |
| [upgrade-misses-marking-of-file-with-options](bug-upgrade-misses-marking-of-file-with-options.md) | The upgrade missed the marking of a file that needs options |
| [upgrade-order-lifts-restriction](bug-upgrade-order-lifts-restriction.md) | The order of `status` lifted a restriction |
| [upgrade-reimport-reverts-corrections](bug-upgrade-reimport-reverts-corrections.md) | Importing a listed file again reverted later corrections |
| [upgrade-reimport-reverts-directory-correction](bug-upgrade-reimport-reverts-directory-correction.md) | Repeating one file of a directory reverted a later file |
| [upgrade-reimport-reverts-late-correction](bug-upgrade-reimport-reverts-late-correction.md) | Repeating a listed file reverted a correction made after the review |
| [upgrade-reimport-undoes-retraction](bug-upgrade-reimport-undoes-retraction.md) | Importing files again after the upgrade from 0.2.0 undid retractions |
| [upgrade-restores-lifted-restriction](bug-upgrade-restores-lifted-restriction.md) | An upgrade restored a restricted version that a later file had replaced |
| [upgrade-treats-unreadable-file-as-gone](bug-upgrade-treats-unreadable-file-as-gone.md) | The upgrade took an unreadable file for a deleted one |
| [upgraded-silo-waits-for-unrepeatable-import](bug-upgraded-silo-waits-for-unrepeatable-import.md) | An upgraded silo waited for an import that no reader could repeat |
| [upper-case-name-unmasks-health-condition](bug-upper-case-name-unmasks-health-condition.md) | A health condition after a name in upper case is not masked |
| [usage-omits-new-investigator](bug-usage-omits-new-investigator.md) | `usage` omits a new investigator after the loss of a silo's disk and an aggregator |
| [user-name-masked-as-password](bug-user-name-masked-as-password.md) | A user name in a password's position was not found |
| [validity-date-becomes-filter](bug-validity-date-becomes-filter.md) | A document's validity became a filter |
| [value-in-turn-prefix-not-masked](bug-value-in-turn-prefix-not-masked.md) | A value in a turn's prefix was quoted |
| [value-joined-to-another-field](bug-value-joined-to-another-field.md) | A value that touched another field missed its holder |
| [variants-of-fixed-answers](bug-variants-of-fixed-answers.md) | Variants of fixed bugs still gave wrong answers |
| [verification-method-masks-accounts](bug-verification-method-masks-accounts.md) | A method of verification masked a transfer's accounts |
| [veto-of-stopped-silo-misses-standby](bug-veto-of-stopped-silo-misses-standby.md) | A stopped silo's veto never reached its standby |
| [veto-removal-misses-old-profile](bug-veto-removal-misses-old-profile.md) | A lifted veto never reached a profile of 0.3.0 |
| [veto-unpublished-after-start](bug-veto-unpublished-after-start.md) | A silo that started with a veto of the running code never published it |
| [victims-account-after-phrasal-verb-or-object-is-sent](bug-victims-account-after-phrasal-verb-or-object-is-sent.md) | A victim's account was sent after `took over her` (partly open) |
| [victims-receiving-account-is-sent](bug-victims-receiving-account-is-sent.md) | A victim's receiving account was sent |
| [wait-for-all-cites-superseded-boot](bug-wait-for-all-cites-superseded-boot.md) | A first answer cited a superseded boot's retracted document |
| [wait-for-all-fails-on-late-replica-pause](bug-wait-for-all-fails-on-late-replica-pause.md) | A replica that paused late in the wait failed `wait_for_all` calls |
| [wait-for-missed-raises](bug-wait-for-missed-raises.md) | `wait_for_missed` raised although the first answer was saved |
| [watch-answer-reads-as-all-clear](bug-watch-answer-reads-as-all-clear.md) | A watch's saved answer read as an all-clear |
| [watch-keeps-first-date](bug-watch-keeps-first-date.md) | A watch kept its answer's first date |
| [watch-misses-records-across-upgrade](bug-watch-misses-records-across-upgrade.md) | A watch missed records that arrived just before the upgrade |
| [watch-omits-unsent-name](bug-watch-omits-unsent-name.md) | A watch said "Nothing new." although a name of its question was never sent |
| [watch-skips-arrival-after-omission](bug-watch-skips-arrival-after-omission.md) | A watch skipped what arrived before a check that left its subject out |
| [watermark-reveals-covered-text](bug-watermark-reveals-covered-text.md) | A watermark revealed the text under black boxes |
| [white-part-of-cell-is-quoted](bug-white-part-of-cell-is-quoted.md) | White text in a part of a cell was imported |
| [white-text-under-conditional-format-is-quoted](bug-white-text-under-conditional-format-is-quoted.md) | White text in the range of any conditional format was quoted |
| [widened-marking-rules-hide-ordinary-notes](bug-widened-marking-rules-hide-ordinary-notes.md) | New marking rules hid ordinary notes |
| [withdrawn-signing-key-accepted](bug-withdrawn-signing-key-accepted.md) | Tokens of a withdrawn signing key were accepted |
| [withheld-copy-stalls-recovery](bug-withheld-copy-stalls-recovery.md) | A withheld copy keeps a recovery from ending |
| [word-symbol-loses-marking](bug-word-symbol-loses-marking.md) | A check mark from Insert Symbol marked nothing |
| [word-transparent-text-quoted](bug-word-transparent-text-quoted.md) | Word text without a fill was imported |
| [workbook-cover-legend-lost](bug-workbook-cover-legend-lost.md) | A legend on a cover sheet marked nothing |
| [workbook-title-label-above-empty-row-lost](bug-workbook-title-label-above-empty-row-lost.md) | A sheet's label above an empty row marked nothing |
| [zeroed-retraction-file-unblocks-document](bug-zeroed-retraction-file-unblocks-document.md) | A zeroed block undid a retraction |
| [zip-code-matches-last-four](bug-zip-code-matches-last-four.md) | A ZIP code matched a question for last four digits |
| [zip-placeholder-or-false-state-hides-holder](bug-zip-placeholder-or-false-state-hides-holder.md) | A placeholder ZIP code contradicted an address |

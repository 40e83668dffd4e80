# Bugs

One entry per bug: who found it, how it showed, its cause, its fix and its test. [Known issues](../../README.md#known-issues) lists the open ones.

| Entry | Bug |
|---|---|
| [absent-pattern-is-full-match](absent-pattern-is-full-match.md) | A record that lacks a word of the pattern is a full match (partly open) |
| [accept-loss-calls-unread-ledger-complete](accept-loss-calls-unread-ledger-complete.md) | `accept-loss --ledger` called an unread ledger complete |
| [accept-loss-during-repetition-skips-confirmed-versions](accept-loss-during-repetition-skips-confirmed-versions.md) | `accept-loss` made a running import skip its restrictions |
| [accept-loss-forgets-current-export](accept-loss-forgets-current-export.md) | `accept-loss` dropped the current export from the ledger |
| [accept-loss-lets-backup-serve-replaced-text](accept-loss-lets-backup-serve-replaced-text.md) | After `accept-loss`, an old backup served a replaced version |
| [accept-loss-serves-earlier-restricted-record](accept-loss-serves-earlier-restricted-record.md) | `accept-loss` served a record that 0.4.0 had restricted |
| [acceptor-spins-without-descriptors](acceptor-spins-without-descriptors.md) | An enclave without descriptors spun silently |
| [access-token-algorithm-refused](access-token-algorithm-refused.md) | An access token was refused unless ID tokens could use its algorithm |
| [account-in-reply-to-two-item-prompt-is-lost](account-in-reply-to-two-item-prompt-is-lost.md) | An account in reply to "account number and PIN" was not found |
| [accused-customer-below-heading-is-not-searched](accused-customer-below-heading-is-not-searched.md) | An accused customer below `Customer information` was withheld |
| [accused-customer-is-dropped-beside-own-value](accused-customer-is-dropped-beside-own-value.md) | An accused customer's name is not searched (open) |
| [added-label-changes-derived-id](added-label-changes-derived-id.md) | A new label changed a file's ID |
| [added-member-holds-no-share](added-member-holds-no-share.md) | An added member held no share |
| [address-fields-misread](address-fields-misread.md) | An address's fields were misread |
| [adjacent-markup-joins-values](adjacent-markup-joins-values.md) | A footnote's number was joined to an account |
| [adoption-hides-unmarked-row](adoption-hides-unmarked-row.md) | The upgrade's snapshot restricted an unmarked row |
| [adoption-publishes-retracted-columns](adoption-publishes-retracted-columns.md) | Adoption published the columns of a retracted row |
| [alias-needs-a-selection](alias-needs-a-selection.md) | A question about an alias needed a selection |
| [aligned-case-list-loses-marking](aligned-case-list-loses-marking.md) | A list of cases that was aligned with spaces lost its `Restricted` column |
| [animation-reveals-transparent-text](animation-reveals-transparent-text.md) | Any animation revealed transparent text |
| [announced-code-reply-not-masked](announced-code-reply-not-masked.md) | A code was quoted after "I sent you a code. Can you read it back?" |
| [answer-format-changed-after-release](answer-format-changed-after-release.md) | Answers that 0.5.0 saved lost their reasons |
| [append-disables-checks-of-later-imports](append-disables-checks-of-later-imports.md) | One `--mode append` disabled the checks of later imports without a source |
| [append-rejects-unchanged-file](append-rejects-unchanged-file.md) | After an upgrade, `--mode append` rejected unchanged files |
| [appended-mailbox-duplicates-split-message](appended-mailbox-duplicates-split-message.md) | A split message was stored twice after its mailbox grew |
| [archive-refill-reported-healthy](archive-refill-reported-healthy.md) | An emptied archive was reported as working |
| [archived-file-reverts-later-corrections](archived-file-reverts-later-corrections.md) | An archived file reverted its successor's restriction |
| [arrival-time-reveals-withheld-edit](arrival-time-reveals-withheld-edit.md) | Arrival times revealed a withheld edit |
| [article-requires-a-selection](article-requires-a-selection.md) | A direct question about two parties needed a selection if the first had an article |
| [async-import-loses-reused-mapping](async-import-loses-reused-mapping.md) | The asynchronous import lost the records of a reused mapping |
| [attachment-boundary-shows-withheld-claim](attachment-boundary-shows-withheld-claim.md) | A line break showed a withheld claim of privilege |
| [attachment-separator-outdates-stored-mail](attachment-separator-outdates-stored-mail.md) | An upgrade outdated unchanged mails with an attachment |
| [back-shows-refined-search-above-old-answer](back-shows-refined-search-above-old-answer.md) | Back left a refined search above the first answer |
| [backlog-export-is-skipped-after-upgrade](backlog-export-is-skipped-after-upgrade.md) | An export that was never imported corrected nothing |
| [backlog-full-export-loses-its-corrections](backlog-full-export-loses-its-corrections.md) | A waiting full export loses its corrections after an upgrade (open) |
| [backup-cannot-repair-grown-release-log](backup-cannot-repair-grown-release-log.md) | A backup did not repair a release log file that had grown |
| [backup-link-and-stray-files](backup-link-and-stray-files.md) | A link failed a backup, and a stray file failed its restore |
| [backup-lost-in-private-tmp](backup-lost-in-private-tmp.md) | `backup` confirmed a copy that only the silo could see |
| [backup-storage-blocks-start](backup-storage-blocks-start.md) | A silo could not start while the storage of its last backup hung |
| [backup-to-mount-point-fails](backup-to-mount-point-fails.md) | A backup to an empty mount point failed |
| [bad-key-set-replaces-cached-keys](bad-key-set-replaces-cached-keys.md) | A provider's other response replaced the signing keys |
| [batch-boundaries-differ-from-earlier-release](batch-boundaries-differ-from-earlier-release.md) | Batches had other boundaries than an earlier release's |
| [birth-year-range-becomes-record-filter](birth-year-range-becomes-record-filter.md) | A range of birth dates filtered the records |
| [blank-lines-stall-import](blank-lines-stall-import.md) | Blank lines made an import quadratic |
| [blank-question-stalls-gateway](blank-question-stalls-gateway.md) | A question with blank lines stalled a gateway |
| [blocked-edit-stalls-recovery](blocked-edit-stalls-recovery.md) | A retracted row's amount blocked another row's edit |
| [blocked-member-refused-by-limit](blocked-member-refused-by-limit.md) | A silo that had blocked a member still refused it for its limit |
| [blocking-caller-refused-when-silos-slow](blocking-caller-refused-when-silos-slow.md) | A caller that blocked its event loop was refused once silos became slower |
| [box-after-colon-label-is-full-match](box-after-colon-label-is-full-match.md) | An unchecked item after a colon was a full match |
| [brief-stall-renames-overload](brief-stall-renames-overload.md) | A brief stall made an overload's refusals name an outage for 5 s |
| [bulk-retraction-starves-searches](bulk-retraction-starves-searches.md) | A bulk retraction made its silo miss questions |
| [cached-possible-copy-stays-stale](cached-possible-copy-stays-stale.md) | A privileged possible copy kept its silo stale |
| [cancelled-import-overwrites-later-import](cancelled-import-overwrites-later-import.md) | A cancelled import committed after a later one |
| [card-list-stalls-imports](card-list-stalls-imports.md) | A list of cards made an import quadratic |
| [card-with-fields-sent-as-pattern](card-with-fields-sent-as-pattern.md) | A card with its expiry date was sent as a pattern word |
| [case-hides-missing-requests](case-hides-missing-requests.md) | A case did not say that it lacked its requests |
| [case-lists-searched-subject-as-not-searched](case-lists-searched-subject-as-not-searched.md) | A case said "Not searched" of a subject whose holders it showed |
| [cell-line-period-unmasks-value](cell-line-period-unmasks-value.md) | A period in a cell unmasked its next line |
| [cell-link-crashes-import-or-withholds-text](cell-link-crashes-import-or-withholds-text.md) | A cell's link crashed an import or withheld a sentence |
| [cell-paragraph-ends-before-secret-or-sar-subject](cell-paragraph-ends-before-secret-or-sar-subject.md) | A period in a cell separated a cue from its subject |
| [chance-card-hides-number](chance-card-hides-number.md) | A long number that formed a card by chance was not found |
| [change-under-inferred-key-affects-other-record](change-under-inferred-key-affects-other-record.md) | A change under an inferred key affected another record |
| [changed-key-leaves-old-record](changed-key-leaves-old-record.md) | An update that changed a key left the old record searchable |
| [changed-reading-undoes-retraction](changed-reading-undoes-retraction.md) | A corrected reader undid retractions of 0.3.0 |
| [chat-export-reply-not-masked](chat-export-reply-not-masked.md) | A reply's secret was quoted in captions and chat exports |
| [check-box-and-meta-marking-ignored](check-box-and-meta-marking-ignored.md) | A Word check box and a page's meta element marked nothing |
| [checked-item-before-trailing-box-is-possible-match](checked-item-before-trailing-box-is-possible-match.md) | A checked item before a trailing box is only a possible match (replaced) |
| [checklist-read-as-table](checklist-read-as-table.md) | A checklist was read as a table, and a box took the label of a secret |
| [checklist-reply-negates-presupposed-pattern](checklist-reply-negates-presupposed-pattern.md) | A reply of No denied a pattern that its question presupposed |
| [citation-omits-held-subject](citation-omits-held-subject.md) | A citation omitted a subject of its record |
| [city-of-english-words-matches-other-state](city-of-english-words-matches-other-state.md) | A city of English words matched another state |
| [city-without-zip-code-ignored](city-without-zip-code-ignored.md) | A city without a ZIP code was ignored |
| [claim-form-sends-customers-name-and-account](claim-form-sends-customers-name-and-account.md) | A claim form sent its customer's fields |
| [clock-correction-fences-only-silo](clock-correction-fences-only-silo.md) | A corrected clock made the only silo exit |
| [closed-root-link-reported-as-policy-mismatch](closed-root-link-reported-as-policy-mismatch.md) | A silo without a link to the root was reported as `policy_mismatch` |
| [cluster-up-drops-archives](cluster-up-drops-archives.md) | `cluster up` removed the archives of `replica.toml` |
| [cluster-up-fails-after-removal](cluster-up-fails-after-removal.md) | `cluster up` failed after a member's removal |
| [cluster-up-lowers-quorum](cluster-up-lowers-quorum.md) | `cluster up` lowered a voted quorum |
| [cluster-up-makes-coordinator-config-unreadable](cluster-up-makes-coordinator-config-unreadable.md) | `cluster up` made a coordinator's file unreadable |
| [cluster-up-merges-dotted-directories](cluster-up-merges-dotted-directories.md) | `cluster up` merged two members |
| [cluster-up-skips-changed-source](cluster-up-skips-changed-source.md) | `cluster up` skipped changed sources |
| [code-around-a-word-not-joined](code-around-a-word-not-joined.md) | A code with a long group of letters was not joined |
| [code-bounds-misread](code-bounds-misread.md) | A question's code gained or lost a group |
| [code-list-masked-as-card](code-list-masked-as-card.md) | A list of codes was masked as one card |
| [common-name-sample-hides-holder](common-name-sample-hides-holder.md) | A sample hid a common name's holder |
| [compact-excerpt-omits-subject](compact-excerpt-omits-subject.md) | A compact excerpt omitted its subject, and showed another number |
| [compact-keeps-text-of-dead-worker](compact-keeps-text-of-dead-worker.md) | `compact` left the file of a dead import worker |
| [compressed-body-stalls-gateway](compressed-body-stalls-gateway.md) | A gzip body stalled the gateway |
| [concealed-cell-is-quoted](concealed-cell-is-quoted.md) | A workbook's blacked-out cell was quoted |
| [concurrent-imports-recovered-in-wrong-order](concurrent-imports-recovered-in-wrong-order.md) | A correction during a bulk import was recovered before it |
| [concurrent-imports-replace-distinct-records](concurrent-imports-replace-distinct-records.md) | Concurrent imports replaced each other's records |
| [concurrent-moves-share-another-case](concurrent-moves-share-another-case.md) | Concurrent moves gave a share's reader another case |
| [condition-masks-an-account](condition-masks-an-account.md) | The mask of a condition hid the account after it |
| [confirmation-of-new-rows-releases-possible-copy](confirmation-of-new-rows-releases-possible-copy.md) | Confirming a new row also released a possible copy |
| [conflicting-column-gives-full-match](conflicting-column-gives-full-match.md) | A row whose birth date, city, unit or routing column differed was a full match |
| [conjunction-becomes-alternatives](conjunction-becomes-alternatives.md) | `AND` was searched as `or` |
| [conjunction-shares-qualifier](conjunction-shares-qualifier.md) | One party's qualifier was compared with the other's |
| [console-cannot-reach-excerpt](console-cannot-reach-excerpt.md) | The console could not reach some excerpts |
| [console-loses-or-keeps-wrong-input](console-loses-or-keeps-wrong-input.md) | The console cleared a selection silently, and kept a list's case |
| [console-misstates-gaps](console-misstates-gaps.md) | The console misstated the gaps of later pages and of cases |
| [console-test-resumes-silo-late](console-test-resumes-silo-late.md) | Console tests resumed a paused silo too late under load |
| [console-wrong-statements](console-wrong-statements.md) | The console sent other than it showed, and said untrue things |
| [contact-changed-with-password-is-not-searched](contact-changed-with-password-is-not-searched.md) | A contact that was changed with a password was not searched |
| [coordinator-response-crashes-silo](coordinator-response-crashes-silo.md) | One malformed response of a coordinator ended a silo |
| [coordinator-stop-refuses-websocket-quorum](coordinator-stop-refuses-websocket-quorum.md) | A coordinator's graceful stop refused questions if silos use WebSockets |
| [copy-outage-makes-threads-unreadable](copy-outage-makes-threads-unreadable.md) | An outage of the copy directory made every thread unreadable |
| [copy-widens-retraction](copy-widens-retraction.md) | A copy without fields extended a retraction to every account |
| [corrected-amount-keeps-unrestricted-version](corrected-amount-keeps-unrestricted-version.md) | A corrected amount made a row another row |
| [corrected-pin-not-masked](corrected-pin-not-masked.md) | A corrected PIN was quoted |
| [corrected-restriction-is-ignored](corrected-restriction-is-ignored.md) | A form's corrected restriction was ignored |
| [corrected-row-leaves-original-after-marking](corrected-row-leaves-original-after-marking.md) | A corrected row's original stayed searchable after its marking |
| [correction-escapes-retraction-keys](correction-escapes-retraction-keys.md) | A correction during a retraction escaped its content keys |
| [correction-of-shifted-row-keeps-old-version](correction-of-shifted-row-keeps-old-version.md) | A shifted row's correction kept the wrong version |
| [corrupt-answer-stops-all-questions](corrupt-answer-stops-all-questions.md) | One corrupt answer stopped all questions |
| [costly-question-stalls-all-silos](costly-question-stalls-all-silos.md) | One question stalled every silo |
| [count-of-111-withheld-as-filing](count-of-111-withheld-as-filing.md) | A count of 111 was withheld as a filing |
| [cr-mailbox-undoes-retraction](cr-mailbox-undoes-retraction.md) | A mailbox with CR line ends undid a retraction |
| [css-table-separates-values-from-labels](css-table-separates-values-from-labels.md) | A CSS table moved values away from their labels |
| [customer-as-payee-or-check-writer-is-not-searched](customer-as-payee-or-check-writer-is-not-searched.md) | A customer who was the payee or wrote a bad check was withheld |
| [customer-birth-date-rules-out-payee](customer-birth-date-rules-out-payee.md) | In a form, the customer's birth date ruled out the payee |
| [daily-export-replaces-distinct-labelled-rows](daily-export-replaces-distinct-labelled-rows.md) | An overwritten file replaced many distinct rows |
| [damaged-name-gives-full-match](damaged-name-gives-full-match.md) | A first name beside `#N/A` gave a full match |
| [date-column-ignored-by-filter](date-column-ignored-by-filter.md) | A date filter missed the rows of a table with `Alert Date` |
| [date-phrase-read-as-other-range](date-phrase-read-as-other-range.md) | A date phrase was read as another range |
| [date-uncovers-a-condition](date-uncovers-a-condition.md) | A date or a telephone after a condition uncovered it |
| [dated-archive-keeps-earlier-file](dated-archive-keeps-earlier-file.md) | A dated archive left the earlier copy of a marked or edited file searchable |
| [debezium-read-outranks-later-change](debezium-read-outranks-later-change.md) | Debezium's initial read of a table outranked later changes |
| [debezium-values-stay-encoded](debezium-values-stay-encoded.md) | Debezium's decimals, dates and tombstones were misread or rejected |
| [decayed-index-column](decayed-index-column.md) | A decayed index column can change answers (replaced) |
| [deceived-customers-source-account-is-sent](deceived-customers-source-account-is-sent.md) | A deceived customer's source account was sent |
| [deception-cue-sends-relatives-values](deception-cue-sends-relatives-values.md) | A relative's values were sent as the offender's |
| [declared-flag-disables-envelope](declared-flag-disables-envelope.md) | A declared flag disabled a connector's deletions |
| [decorated-marking-column-ignored](decorated-marking-column-ignored.md) | A marking column with a prefix or suffix marked nothing |
| [delayed-request-charged-twice](delayed-request-charged-twice.md) | A request that a partition delayed was charged again |
| [deleted-controls-file-lifts-veto](deleted-controls-file-lifts-veto.md) | A deleted controls file lifted a pause and a veto |
| [deleted-duplicate-removes-live-row](deleted-duplicate-removes-live-row.md) | A deleted duplicate without a key removed the live row |
| [deleted-partition-imported-as-live](deleted-partition-imported-as-live.md) | Rows below `is_deleted=true/` were imported as live |
| [deleted-release-log-keeps-releasing](deleted-release-log-keeps-releasing.md) | Releases reached no file after the open one was deleted |
| [deleted-row-skips-earlier-form](deleted-row-skips-earlier-form.md) | `is_deleted` did not delete an earlier release's row without a key |
| [deleted-segment-not-repaired](deleted-segment-not-repaired.md) | A deleted segment or catalog stopped the next start |
| [deletion-with-default-version-is-skipped](deletion-with-default-version-is-skipped.md) | A deletion that had only its key was skipped as older |
| [delisted-address-keeps-link](delisted-address-keeps-link.md) | A silo kept its link to a delisted address |
| [denied-box-or-card-status-restricts-note](denied-box-or-card-status-restricts-note.md) | A denied box after a bar restricted a note |
| [denied-or-foreign-marking-restricts-record](denied-or-foreign-marking-restricts-record.md) | An unchecked box restricted a record |
| [denied-pattern-is-full-match](denied-pattern-is-full-match.md) | A record that denied the pattern was a full match |
| [denied-question-is-full-match](denied-question-is-full-match.md) | A checklist's "No" did not deny its question |
| [descriptor-shortage-stops-silo-as-corrupt](descriptor-shortage-stops-silo-as-corrupt.md) | A failed read of a trust file was reported as corruption |
| [desk-sends-normalized-text](desk-sends-normalized-text.md) | A desk changed a message without confirmation |
| [disjoint-dates-refusal](disjoint-dates-refusal.md) | The refusal of two disjoint date ranges did not name them |
| [distant-deletion-time-deletes-live-row](distant-deletion-time-deletes-live-row.md) | A `deleted_at` that stands for no time deleted a live row |
| [dotted-time-is-ordered-as-release-number](dotted-time-is-ordered-as-release-number.md) | Times with dots were ordered as release numbers |
| [dry-run-confirmation-releases-possible-copy](dry-run-confirmation-releases-possible-copy.md) | The confirmation that a dry run asked for released a possible copy |
| [dry-run-ignores-earlier-batches](dry-run-ignores-earlier-batches.md) | A dry run did not see its own earlier batches |
| [dry-run-ignores-stored-records](dry-run-ignores-stored-records.md) | `--dry-run` did not predict a refused ID |
| [duplicate-members-poison-key-rotation](duplicate-members-poison-key-rotation.md) | One unauthenticated request made the next storage key need every share |
| [earlier-client-lifts-restriction](earlier-client-lifts-restriction.md) | An importer of 0.5.0 lifted a restriction whose column was absent |
| [earlier-start-fences-standby](earlier-start-fences-standby.md) | An earlier start fenced the later standby |
| [early-stop-loses-upgrade-baseline](early-stop-loses-upgrade-baseline.md) | A stop just after an upgrade left the ledger without its baseline |
| [edited-comment-undoes-row-retraction](edited-comment-undoes-row-retraction.md) | An edited comment undid a row's retraction |
| [edited-copy-without-identifier-survives-marking](edited-copy-without-identifier-survives-marking.md) | An edited row's earlier copy survives its marking |
| [edited-row-of-old-release-is-not-replaced](edited-row-of-old-release-is-not-replaced.md) | An edited row of 0.3.0 was kept beside its new version |
| [edited-row-without-shared-value](edited-row-without-shared-value.md) | An edit removed all that linked a row without an ID to its version |
| [edited-rows-exchange-ids](edited-rows-exchange-ids.md) | Edited rows of one template exchanged their IDs |
| [editor-labelled-ssn-finds-nothing](editor-labelled-ssn-finds-nothing.md) | A labelled SSN or card in the editor found nothing |
| [editor-saves-removed-added-ssn](editor-saves-removed-added-ssn.md) | An SSN that was added and removed in the editor was saved |
| [editor-turns-account-into-required-lookup](editor-turns-account-into-required-lookup.md) | The editor made every 16-digit account a charged lookup |
| [editor-value-searched-literally-gives-all-clear](editor-value-searched-literally-gives-all-clear.md) | A value typed in the console's editor gave a false all-clear |
| [either-question-becomes-conjunction](either-question-becomes-conjunction.md) | A question for either subject needed both |
| [empty-archive-deletes-records](empty-archive-deletes-records.md) | An empty archive passed for a complete snapshot |
| [empty-file-deletes-records](empty-file-deletes-records.md) | An empty file passed for a complete snapshot |
| [empty-table-heads-following-form](empty-table-heads-following-form.md) | An empty table's header labelled a form |
| [encoding-option-undoes-retraction](encoding-option-undoes-retraction.md) | `--encoding` spoiled the first column of a Unicode file |
| [entra-revocation-misses-api-id-of-0-3-0](entra-revocation-misses-api-id-of-0-3-0.md) | Revoking an Entra ID user's API ID of 0.3.0 left their console access |
| [entra-sign-in-escapes-revocation](entra-sign-in-escapes-revocation.md) | A sign-in ended an Entra ID user's revocation |
| [entra-sign-in-loses-saved-answers](entra-sign-in-loses-saved-answers.md) | A first sign-in took an Entra ID user's answers and watches |
| [eponymous-condition-is-quoted](eponymous-condition-is-quoted.md) | A condition that is named after a person was quoted |
| [equals-line-decodes-key-values](equals-line-decodes-key-values.md) | An underline of equals signs corrupted every `key=value` |
| [excepted-member-becomes-subject](excepted-member-becomes-subject.md) | A bank that the question excepted was a subject or an exclusion |
| [excluded-standby-is-in-sync](excluded-standby-is-in-sync.md) | A standby that the policy's minimum link version excluded was in sync |
| [exemption-reveals-card-digits-or-code](exemption-reveals-card-digits-or-code.md) | Two exemptions revealed a card's digits or code |
| [exemption-shows-security-code-or-ssn](exemption-shows-security-code-or-ssn.md) | Two exemptions showed a security code or an SSN |
| [expired-policy-cannot-be-renewed](expired-policy-cannot-be-renewed.md) | An expired policy could not be renewed after a restart |
| [export-log-ignores-longer-archive-copy](export-log-ignores-longer-archive-copy.md) | `export-log --archive` ignored the complete copy of a file |
| [export-log-misses-releases-during-store-partition](export-log-misses-releases-during-store-partition.md) | A silo that was cut off from the stores released without an anchor |
| [export-log-omits-copies](export-log-omits-copies.md) | `export-log --document` omitted the releases of a record's copies |
| [export-log-omits-recipients-after-lost-key](export-log-omits-recipients-after-lost-key.md) | After a lost ledger, an incomplete report exited with 0 |
| [export-log-omits-standby-releases](export-log-omits-standby-releases.md) | `export-log` on a former primary omitted the standby's releases |
| [export-log-on-stopped-standby-omits-releases](export-log-on-stopped-standby-omits-releases.md) | `export-log` on a prepared standby omitted releases |
| [export-restores-retracted-decimal-key](export-restores-retracted-decimal-key.md) | An export restored a record that was retracted under its key in base64 |
| [export-with-new-name-keeps-replaced-row](export-with-new-name-keeps-replaced-row.md) | An export without a key kept a replaced row if its file had a new name |
| [failed-cluster-up-stops-running-cluster](failed-cluster-up-stops-running-cluster.md) | A mistyped archive stopped a running cluster |
| [failed-first-import-makes-silo-ready](failed-first-import-makes-silo-ready.md) | A failed first import made a new silo ready |
| [failed-hold-has-no-notice](failed-hold-has-no-notice.md) | An undelivered or declined hold had no notice |
| [failed-import-keeps-retracted-text](failed-import-keeps-retracted-text.md) | `compact` left the segment of a failed import |
| [failed-import-omits-notices](failed-import-omits-notices.md) | An import that ended with an error omitted its last notices |
| [failed-release-copy-is-not-anchored](failed-release-copy-is-not-anchored.md) | Releases just after a failure of the log's copy could vanish without a notice |
| [failed-repeat-reuses-old-screening](failed-repeat-reuses-old-screening.md) | After a failed repeat, the next screening reported old results |
| [failed-retraction-discards-correction](failed-retraction-discards-correction.md) | After a failed retraction, a correction had no effect |
| [failed-retraction-undoes-next-retraction](failed-retraction-undoes-next-retraction.md) | One failed sync undid the next retraction |
| [failed-save-repeats-search](failed-save-repeats-search.md) | A call whose saves failed was searched about seven times |
| [failed-snapshot-keeps-disk-full](failed-snapshot-keeps-disk-full.md) | A snapshot that filled the disk and failed did not return the space |
| [failed-thread-start-blocks-ledger](failed-thread-start-blocks-ledger.md) | One failed thread start blocked a silo's ledger |
| [fault-backlog-taken-for-burst](fault-backlog-taken-for-burst.md) | A fault's backlog was taken for a burst, and a burst near an outage was not |
| [fault-scenarios-at-120-silos](fault-scenarios-at-120-silos.md) | Three fault scenarios fail with 120 silos (open on busy machines) |
| [female-offenders-values-read-as-victims](female-offenders-values-read-as-victims.md) | A female offender's values were read as the victim's |
| [file-of-directory-cannot-correct-its-records](file-of-directory-cannot-correct-its-records.md) | A file of an imported directory could not correct its records |
| [first-access-token-waits-for-provider](first-access-token-waits-for-provider.md) | The first access token failed in a provider's outage, although a sign-in had the keys |
| [first-policy-download-waits-30-s](first-policy-download-waits-30-s.md) | A screening waited 30 s for a paused coordinator |
| [fixed-width-fields-hide-values](fixed-width-fields-hide-values.md) | Fields without separators hid an account and showed a card |
| [flowed-mail-splits-values](flowed-mail-splits-values.md) | Flowed mail split its values |
| [footer-releases-forwarded-advice](footer-releases-forwarded-advice.md) | Counsel's forwarded mail was quoted below a stock footer |
| [footer-with-other-subject-hides-thread](footer-with-other-subject-hides-thread.md) | A footer that does not say `this email` withheld the earlier messages |
| [footer-withholds-attachment](footer-withholds-attachment.md) | A mail's footer withheld its attachments |
| [footnote-after-punctuation-hides-holder](footnote-after-punctuation-hides-holder.md) | A footnote after a period hid an account |
| [forced-standby-lacks-older-releases](forced-standby-lacks-older-releases.md) | A forced, empty standby never got the older release files |
| [foreign-row-hides-record-permanently](foreign-row-hides-record-permanently.md) | Another source's rejected row hid a record for good |
| [form-field-and-long-legend-lose-marking](form-field-and-long-legend-lose-marking.md) | A form's field or check box marked nothing |
| [formatted-cell-crashes-import](formatted-cell-crashes-import.md) | One formatted cell crashed the import |
| [former-id-blocks-restriction](former-id-blocks-restriction.md) | A retracted former ID blocked a stored row's restriction |
| [former-id-blocks-stored-record](former-id-blocks-stored-record.md) | A retracted former ID stopped a recovery |
| [frame-burst-stops-enclave](frame-burst-stops-enclave.md) | A burst of small frames stopped an enclave |
| [free-lookups-read-a-mistyped-card](free-lookups-read-a-mistyped-card.md) | Free lookups read a mistyped card group by group |
| [full-disk-hides-failed-watch](full-disk-hides-failed-watch.md) | On a full disk, a watch failed silently and a request was asked twice |
| [full-disk-leaves-possible-copy-searchable](full-disk-leaves-possible-copy-searchable.md) | After a retraction on a full disk, its possible copy was still cited |
| [full-export-cannot-redact-after-deleted-row](full-export-cannot-redact-after-deleted-row.md) | A full export could not redact a row next to a deleted one |
| [full-gateway-disk-loses-history-entries](full-gateway-disk-loses-history-entries.md) | A full gateway disk lost a case's answer and a screening's progress |
| [full-write-journal-loses-entries](full-write-journal-loses-entries.md) | A gateway with a full disk lost the history entries beyond about 2,000 |
| [function-word-secret-is-quoted](function-word-secret-is-quoted.md) | A secret such as `Whatever` was quoted as a reply |
| [gateway-casework-wrong-results](gateway-casework-wrong-results.md) | Cases, watches and screenings showed wrong results |
| [gateway-keeps-incomplete-requests](gateway-keeps-incomplete-requests.md) | The gateway kept a connection with unfinished headers |
| [gradual-backlog-is-shed](gradual-backlog-is-shed.md) | A backlog that took a second to build up was shed |
| [group-heading-marks-nothing](group-heading-marks-nothing.md) | A group heading marked nothing |
| [group-heading-marks-unrelated-column](group-heading-marks-unrelated-column.md) | A group heading marked an unrelated column |
| [grouped-report-marks-first-row](grouped-report-marks-first-row.md) | A grouped report marked only a group's first row |
| [grown-mailbox-undoes-merged-retraction](grown-mailbox-undoes-merged-retraction.md) | A grown mailbox undid the retraction of merged messages |
| [hash-key-blocks-own-ids](hash-key-blocks-own-ids.md) | A retraction blocked a member's other IDs that looked derived |
| [heading-above-header-restricts-whole-table](heading-above-header-restricts-whole-table.md) | A row above the header restricted a whole table |
| [health-word-in-company-name-gives-wrong-holders](health-word-in-company-name-gives-wrong-holders.md) | A health term in a company's name is masked (open) |
| [hedged-or-repeated-reply-not-masked](hedged-or-repeated-reply-not-masked.md) | A secret was quoted after "I think it's", or when it was read back |
| [hedged-security-answer-is-quoted](hedged-security-answer-is-quoted.md) | A hedged security answer was quoted |
| [highlight-splits-identifier](highlight-splits-identifier.md) | A highlight divided an identifier |
| [hold-cites-other-records](hold-cites-other-records.md) | A hold cited other records than its sender meant |
| [html-box-marks-previous-option](html-box-marks-previous-option.md) | An HTML form's checked box moved to the previous option |
| [html-layout-separates-value-from-label](html-layout-separates-value-from-label.md) | HTML forms and grids separated values from their labels |
| [html-paragraphs-and-tabs-read-as-rows](html-paragraphs-and-tabs-read-as-rows.md) | Paragraphs and tabs were read as a table's rows |
| [html-visibility-misjudged](html-visibility-misjudged.md) | HTML: visible text was dropped, and hidden text quoted |
| [hung-copy-directory-not-named](hung-copy-directory-not-named.md) | The console did not name the silo whose copy directory hung |
| [hung-silo-stalls-gateway](hung-silo-stalls-gateway.md) | A hung silo stalled its member's gateway |
| [idle-connections-stop-gateway](idle-connections-stop-gateway.md) | Idle connections used up a gateway's descriptors |
| [idle-posts-block-vetoes-and-votes](idle-posts-block-vetoes-and-votes.md) | Idle POSTs kept out every veto, proposal and policy |
| [import-during-recovery-overwritten](import-during-recovery-overwritten.md) | A repeated import overwrote a new one |
| [import-during-recovery-replaces-distinct-record](import-during-recovery-replaces-distinct-record.md) | A new record replaced a missing one during a recovery |
| [import-waits-for-merge-transfer](import-waits-for-merge-transfer.md) | With a standby, an import waited for a merge's output and the whole catalog |
| [incidental-date-becomes-filter](incidental-date-becomes-filter.md) | An incidental date became a filter |
| [inclusive-phrase-becomes-exclusion](inclusive-phrase-becomes-exclusion.md) | An inclusive phrase or a comment became an exclusion |
| [incremental-export-confuses-rows](incremental-export-confuses-rows.md) | Incremental exports of rows without an ID can lose a row or keep a redacted one (open) |
| [indirect-statement-not-withheld](indirect-statement-not-withheld.md) | An indirect statement about a filing was quoted |
| [inferred-id-replaces-explicit-id](inferred-id-replaces-explicit-id.md) | An inferred ID replaced a record that had an explicit one |
| [inserted-name-breaks-birth-date-and-values](inserted-name-breaks-birth-date-and-values.md) | The inserted whole name hid a birth date and joined two people |
| [instruction-sheet-restricts-whole-workbook](instruction-sheet-restricts-whole-workbook.md) | A sheet of instructions restricted its workbook |
| [interrupted-dictation-is-not-found](interrupted-dictation-is-not-found.md) | A value that a transcript divides was not found |
| [interrupted-import-counts-as-repeated](interrupted-import-counts-as-repeated.md) | An interrupted import counted as repeated |
| [interrupted-import-overwrites-later-correction](interrupted-import-overwrites-later-correction.md) | A failed import overwrote a later one |
| [interrupted-screening-keeps-sending](interrupted-screening-keeps-sending.md) | An interrupted screening went on sending |
| [interrupted-snapshot-applies-in-part](interrupted-snapshot-applies-in-part.md) | A crash after the end of its input left a snapshot applied in part |
| [interrupted-upgrade-forgets-deletions](interrupted-upgrade-forgets-deletions.md) | An interrupted upgrade left its deletions out of the ledger |
| [isolated-silo-keeps-role-after-stall](isolated-silo-keeps-role-after-stall.md) | A silo without stores kept its role after its standby had stalled |
| [item-number-joins-a-masked-value](item-number-joins-a-masked-value.md) | A list's item number joined the masked value after it |
| [jira-table-shifts-headings](jira-table-shifts-headings.md) | A Jira table's headings labelled the wrong cells |
| [join-reads-first-policy-page](join-reads-first-policy-page.md) | `silo join` read only the first page of policies |
| [joint-account-title-misses-owner](joint-account-title-misses-owner.md) | A joint account's title missed its first owner |
| [json-case-children-become-documents](json-case-children-become-documents.md) | A case's transactions became documents |
| [json-envelope-imported-as-one-record](json-envelope-imported-as-one-record.md) | An envelope with a description lost its records |
| [justified-pdf-paragraph-read-as-table](justified-pdf-paragraph-read-as-table.md) | A justified paragraph was read as a table |
| [key-restores-earlier-retracted-row](key-restores-earlier-retracted-row.md) | A key brought back a row that an earlier release had retracted |
| [keyless-event-escapes-retraction](keyless-event-escapes-retraction.md) | A keyless Debezium event that 0.5.0 had retracted was quoted again |
| [keyless-rows-rule-each-other-out](keyless-rows-rule-each-other-out.md) | Of two keyless rows that differed only in a birth date or a city, the last one hid the first |
| [killed-waiting-snapshot-blocks-all-imports](killed-waiting-snapshot-blocks-all-imports.md) | A killed snapshot that waited for another blocked every import |
| [label-hides-next-sentences-account](label-hides-next-sentences-account.md) | A label hid the next sentence's account, and missed a name in capitals |
| [label-lowers-a-company-match](label-lowers-a-company-match.md) | A role or a month before a company's name lowered or lost its match |
| [label-of-a-value-is-a-subject](label-of-a-value-is-a-subject.md) | The label of a value was searched as a name |
| [labelled-row-returns-without-identifier-column](labelled-row-returns-without-identifier-column.md) | A retracted row with a label returned without its identifier |
| [labelled-secret-formats-not-masked](labelled-secret-formats-not-masked.md) | Passwords and identity numbers were quoted in system formats |
| [large-file-keeps-old-reading-after-upgrade](large-file-keeps-old-reading-after-upgrade.md) | A large file kept its old reading after the upgrade |
| [large-summaries-exceed-a-read](large-summaries-exceed-a-read.md) | A run of large summaries could never be listed |
| [large-summary-breaks-audit](large-summary-breaks-audit.md) | A summary of over 256 answers broke a member's audit |
| [late-change-replaces-read](late-change-replaces-read.md) | Debezium's older changes replaced a newer read of their table |
| [late-reply-hides-share](late-reply-hides-share.md) | A late reply emptied the share dialog's list |
| [late-tick-sheds-backlog](late-tick-sheds-backlog.md) | A client refused some calls of a burst if its tick was late |
| [latency-rise-refuses-waiting-calls](latency-rise-refuses-waiting-calls.md) | A longer round trip failed calls that waited for all silos |
| [later-pause-loses-to-clock-skew](later-pause-loses-to-clock-skew.md) | A later pause lost to an earlier resume |
| [later-unrelated-change-sends-victims-contact](later-unrelated-change-sends-victims-contact.md) | An unrelated change sent a victim's telephone |
| [lawyers-signature-not-recognized-below-footer](lawyers-signature-not-recognized-below-footer.md) | Some lawyers' signatures were not recognized |
| [ledger-appends-pile-up](ledger-appends-pile-up.md) | Ledger appends piled up during an outage of the stores |
| [legal-link-or-payee-line-hides-thread](legal-link-or-payee-line-hides-thread.md) | A link named `Legal` counted as a lawyer's signature |
| [legend-after-banner-releases-privileged-body](legend-after-banner-releases-privileged-body.md) | A legend after any sentence no longer withheld the mail's body |
| [legend-before-number-or-initial-lost](legend-before-number-or-initial-lost.md) | `SAR - No. 31000123` was read as a denied flag |
| [legend-beside-empty-box-or-null-lost](legend-beside-empty-box-or-null-lost.md) | A legend beside empty boxes was lost |
| [legend-in-ruled-pdf-cell-lost](legend-in-ruled-pdf-cell-lost.md) | A legend in a table's cell marked nothing |
| [letter-spaced-pdf-split](letter-spaced-pdf-split.md) | A letter-spaced PDF was read letter by letter |
| [license-label-forms-not-masked](license-label-forms-not-masked.md) | Rarer forms of a label masked nothing |
| [limit-remedy-is-refused](limit-remedy-is-refused.md) | "Ask again without" was refused for the charge of the refusal |
| [line-joining-loses-or-leaks-values](line-joining-loses-or-leaks-values.md) | Joined lines lost labels and values |
| [list-marker-removal-deletes-content](list-marker-removal-deletes-content.md) | Boxes, amounts and initials were deleted as list markers |
| [list-of-boxes-is-read-as-a-table](list-of-boxes-is-read-as-a-table.md) | A list of boxes after a label was read as a table |
| [listed-value-form-not-found](listed-value-form-not-found.md) | Attached characters hid a value |
| [listeners-accept-bursts-late](listeners-accept-bursts-late.md) | A gateway, and a coordinator with few descriptors, accepted a burst of connections late |
| [live-roots-refusal-becomes-search](live-roots-refusal-becomes-search.md) | A live root's refusal of a second answer made the client search again |
| [load-hides-its-error](load-hides-its-error.md) | A standby test reported a timeout instead of its load's error |
| [local-pair-shares-trust-directory](local-pair-shares-trust-directory.md) | A local cluster's pair shared its keys and trust directory |
| [log-time-dates-record](log-time-dates-record.md) | A feed's log time dated its records |
| [lone-name-after-password-with-is-lost](lone-name-after-password-with-is-lost.md) | A lone name after "password with" was lost |
| [long-account-has-a-notice-in-every-screening](long-account-has-a-notice-in-every-screening.md) | A screening reported every long account as not searched, and free lookups read a spaced number by groups |
| [long-command-reorders-earlier-files](long-command-reorders-earlier-files.md) | A long command reordered the files beside it |
| [long-cr-mailbox-crashes-import](long-cr-mailbox-crashes-import.md) | A long mailbox with CR line ends crashed the import |
| [long-list-is-refused-or-delays-others](long-list-is-refused-or-delays-others.md) | A list of 200,000 rows was refused, and a long one delayed other people |
| [long-notice-list-freezes-gateway](long-notice-list-freezes-gateway.md) | A long list of notices froze a gateway |
| [long-phrases-starve-light-member](long-phrases-starve-light-member.md) | One member's long phrases got a light member refused |
| [long-questions-wait-without-limit](long-questions-wait-without-limit.md) | An overload of long questions took up to 32 s a call |
| [longer-company-name-is-a-full-match](longer-company-name-is-a-full-match.md) | A company's name with a further leading word was a full match |
| [lost-answer-disables-gateway](lost-answer-disables-gateway.md) | One lost answer disabled a person's history, cases and watches |
| [lost-answer-hides-case-share](lost-answer-hides-case-share.md) | After a new profile, one lost answer ended its case's share |
| [lost-key-recovery-drops-controls](lost-key-recovery-drops-controls.md) | The steps for a lost key lifted the member's blocks |
| [lower-case-prose-fully-matches-misspelled-name](lower-case-prose-fully-matches-misspelled-name.md) | Lower-case prose fully matched a similar name |
| [mail-disclaimer-withholds-earlier-messages](mail-disclaimer-withholds-earlier-messages.md) | A stock mail disclaimer withheld the thread below it |
| [mail-label-of-other-subject-marks-message](mail-label-of-other-subject-marks-message.md) | A mailbox's label restricted its messages |
| [mapped-identity-column-not-masked](mapped-identity-column-not-masked.md) | A declared identity column was quoted |
| [marked-copies-make-old-export-current](marked-copies-make-old-export-current.md) | The copies that an old export marked made it look current |
| [marked-redacted-row-keeps-original](marked-redacted-row-keeps-original.md) | A row that is marked and redacted keeps its original |
| [marked-row-replaces-distinct-labelled-row](marked-row-replaces-distinct-labelled-row.md) | A marked row without an identifier replaces another file's |
| [marked-row-replaces-whole-group](marked-row-replaces-whole-group.md) | One marked row replaces every row of its group |
| [marked-template-row-erases-another-account](marked-template-row-erases-another-account.md) | A marked row withheld another account's row of the same template |
| [marking-column-lost-with-prefix-or-preceding-word](marking-column-lost-with-prefix-or-preceding-word.md) | A fix lost the markings of `sar_submitted` and `FLG_RESTRICTED` |
| [marking-column-with-party-word-ignored](marking-column-with-party-word-ignored.md) | A marking column that names a party marked nothing |
| [marking-column-with-unlisted-word-ignored](marking-column-with-unlisted-word-ignored.md) | A marking column with one unknown word marked nothing |
| [marking-dropped-beside-retracted-namesake](marking-dropped-beside-retracted-namesake.md) | A marking was dropped beside a retracted file of the same name |
| [marking-erases-customers-calls-in-other-files](marking-erases-customers-calls-in-other-files.md) | A marking erased its customer's calls in other files |
| [marking-erases-other-calls-about-account](marking-erases-other-calls-about-account.md) | A marking erases the other calls about its account |
| [marking-leaves-copy-from-dated-export](marking-leaves-copy-from-dated-export.md) | A dated export's edited comment left a second copy |
| [marking-leaves-labelled-copy-of-dated-export](marking-leaves-labelled-copy-of-dated-export.md) | A restriction left a labelled row's earlier copy |
| [mask-hides-ordinary-value](mask-hides-ordinary-value.md) | A mask hid an ordinary value without notice |
| [masked-code-loses-its-letters](masked-code-loses-its-letters.md) | A masked code was missed if the record showed its letter groups |
| [masked-word-is-missed-as-a-name](masked-word-is-missed-as-a-name.md) | A masked ordinary word was missed as a name |
| [masked-word-missed-without-notice](masked-word-missed-without-notice.md) | A masked word of a pattern or an address was missed without a notice |
| [matching-typed-part-is-refused](matching-typed-part-is-refused.md) | The check of typed parts refused some that matched |
| [mbox-messages-lost](mbox-messages-lost.md) | An mbox file gave only its first message |
| [mbox-separator-without-time](mbox-separator-without-time.md) | An mbox whose separators have no time was one message |
| [member-fills-store-disks](member-fills-store-disks.md) | One member could fill every store's disk |
| [member-frame-stalls-aggregators](member-frame-stalls-aggregators.md) | One member's frame stopped every aggregator |
| [member-phrase-missed-in-chinese](member-phrase-missed-in-chinese.md) | A member's phrase was not withheld inside Chinese text |
| [memo-legend-after-cover-mail-releases-advice](memo-legend-after-cover-mail-releases-advice.md) | A memo's legend after a cover mail was read as a footer |
| [memory-high-ignored](memory-high-ignored.md) | The index ignored `memory.high` |
| [merged-batch-exceeds-frame](merged-batch-exceeds-frame.md) | The largest batches of several roots exceeded a silo's frame |
| [message-table-masks-next-senders-text](message-table-masks-next-senders-text.md) | A phishing text in a table masked the next sender's message |
| [middle-name-takes-surname-link](middle-name-takes-surname-link.md) | A middle name took the surname's link |
| [missing-open-log-file-stops-store](missing-open-log-file-stops-store.md) | A store did not recover from the loss of its open log file |
| [missing-quorum-reported-as-overload](missing-quorum-reported-as-overload.md) | One silo below the quorum, an idle service refused as `overloaded` |
| [misspelled-lower-case-name-missed](misspelled-lower-case-name-missed.md) | A misspelled name of ordinary lower-case words was missed |
| [modern-css-conceals-text](modern-css-conceals-text.md) | Text that newer CSS conceals was quoted |
| [month-before-sar-is-read-as-given-name](month-before-sar-is-read-as-given-name.md) | `JUNE SAR` was read as a person |
| [move-back-after-accept-loss-reverts-restriction](move-back-after-accept-loss-reverts-restriction.md) | Moving back after `accept-loss` reverted a restriction |
| [move-back-hides-arrival-from-watch](move-back-hides-arrival-from-watch.md) | Moving back hid a record from watches |
| [moved-edit-escapes-retraction](moved-edit-escapes-retraction.md) | A retracted file that was moved and edited returned without a confirmation |
| [moved-files-in-order-keep-oldest-version](moved-files-in-order-keep-oldest-version.md) | Moved files in their original order left the oldest version |
| [moved-large-files-revert-restrictions](moved-large-files-revert-restrictions.md) | Moved files of over 2,000 rows reverted later restrictions |
| [mysql-events-ordered-by-time](mysql-events-ordered-by-time.md) | A later MySQL change was skipped as older |
| [name-ending-in-born-drops-date-filter](name-ending-in-born-drops-date-filter.md) | A name that ends in `born` cancelled a date filter |
| [name-fragment-matches-other-parties](name-fragment-matches-other-parties.md) | A fragment of a name matched other parties |
| [name-in-separate-fields-not-found](name-in-separate-fields-not-found.md) | A name in separate fields was not found |
| [name-lookup-confirms-a-secret](name-lookup-confirms-a-secret.md) | A free lookup of a name confirmed a password |
| [named-file-reverts-after-early-recovery](named-file-reverts-after-early-recovery.md) | A named file replaced text after another had completed the recovery |
| [named-legacy-file-reverts-after-recovery](named-legacy-file-reverts-after-recovery.md) | A named file of 0.3.0 replaced text after another had completed the recovery |
| [namesake-exclusion-removes-subject](namesake-exclusion-removes-subject.md) | Excluding a namesake excluded the subject |
| [namesake-of-a-condition-is-lost](namesake-of-a-condition-is-lost.md) | A party with the name of a condition was lost |
| [narrative-cue-sends-cleared-person-or-drops-party](narrative-cue-sends-cleared-person-or-drops-party.md) | New cues sent a cleared person and withheld a party |
| [narrative-misses-holder](narrative-misses-holder.md) | A narrative missed the holder of its scheme |
| [narrative-question-mark-sends-victim-values](narrative-question-mark-sends-victim-values.md) | A question mark sent the victim's SSN to every member |
| [narrative-request-read-as-aside](narrative-request-read-as-aside.md) | A narrative's request was read as an aside |
| [narrative-sends-own-people](narrative-sends-own-people.md) | A narrative sent the asker's own people |
| [narrative-sends-victim-values](narrative-sends-victim-values.md) | A narrative sent the victim's details |
| [narrative-sends-victims-contact-and-account](narrative-sends-victims-contact-and-account.md) | A narrative sent its victim's telephone, e-mail address, home and account |
| [narrowed-marking-rules-release-restricted-rows](narrowed-marking-rules-release-restricted-rows.md) | Exceptions to the marking rules released restricted records |
| [needless-handover-on-large-roster](needless-handover-on-large-roster.md) | A large roster's silo could hand over just after an outage of all aggregators |
| [negated-label-restricts-whole-file](negated-label-restricts-whole-file.md) | `Restricted`, `No` in a title restricted every record |
| [negated-or-prefixed-field-restricts-record](negated-or-prefixed-field-restricts-record.md) | A fix restricted `not_restricted` and `device_restricted` |
| [new-columns-count-as-edits](new-columns-count-as-edits.md) | Unchanged rows of 0.5.0 counted as edited, and did not restore a lost disk |
| [new-command-cannot-sign-for-old-pair](new-command-cannot-sign-for-old-pair.md) | The new release could not sign on either machine of a pair that ran 0.5.0 |
| [new-export-after-upgrade-loses-correction](new-export-after-upgrade-loses-correction.md) | A new export was taken for an earlier release's file |
| [new-keys-undo-renewal](new-keys-undo-renewal.md) | New keys undid a renewal |
| [new-label-forms-misread-neighbors](new-label-forms-misread-neighbors.md) | New label forms misread similar text |
| [new-member-reads-removed-members-answers](new-member-reads-removed-members-answers.md) | A newcomer under a removed member's name read that member's answers |
| [new-policy-bypasses-leaves](new-policy-bypasses-leaves.md) | While a policy spread, each root sent its batches to all silos itself |
| [new-rejections-refuse-ordinary-rows](new-rejections-refuse-ordinary-rows.md) | New rejections refused ordinary rows |
| [new-row-hides-vanished-earlier-row](new-row-hides-vanished-earlier-row.md) | A new row hid that a row which 0.4.0 had retracted was edited |
| [new-row-shares-label-with-retracted-row](new-row-shares-label-with-retracted-row.md) | A new row was skipped for a retracted row's label (partly open) |
| [new-secret-rules-hide-ordinary-values](new-secret-rules-hide-ordinary-values.md) | Rules for implied secrets hid an address, an amount and a name |
| [new-subject-reading-loses-holder](new-subject-reading-loses-holder.md) | New readings of a subject lost its holder |
| [newest-first-export-keeps-restricted-row](newest-first-export-keeps-restricted-row.md) | An edited row without an identifier stayed quoted |
| [nightly-directory-keeps-old-readings](nightly-directory-keeps-old-readings.md) | A nightly directory kept its old readings, except the first night's |
| [nul-in-question-raises-index-error](nul-in-question-raises-index-error.md) | A NUL in a question raised `IndexError` |
| [number-that-offender-called-is-sent](number-that-offender-called-is-sent.md) | A victim's telephone was sent after `He called` |
| [number-that-victim-called-is-not-searched](number-that-victim-called-is-not-searched.md) | The number that a victim called is not searched (open) |
| [numbered-company-cannot-be-paged](numbered-company-cannot-be-paged.md) | The editor refused a company with a number |
| [numbered-label-masks-house-number](numbered-label-masks-house-number.md) | The column `Address 1` hid a short house number |
| [numeric-party-cell-not-found](numeric-party-cell-not-found.md) | An identifier that was held as a number lost digits |
| [offenders-account-or-ip-after-weak-object-is-not-searched](offenders-account-or-ip-after-weak-object-is-not-searched.md) | An offender's account or IP address after `her` was not searched |
| [offenders-contact-after-brand-is-not-searched](offenders-contact-after-brand-is-not-searched.md) | An offender's contact after a brand was not searched |
| [offenders-payment-address-after-second-her-is-not-searched](offenders-payment-address-after-second-her-is-not-searched.md) | An offender's account after a second `her` is not searched (open) |
| [offenders-records-read-as-victims](offenders-records-read-as-victims.md) | An offender's records were read as the victim's |
| [offenders-value-after-had-her-is-withheld](offenders-value-after-had-her-is-withheld.md) | An offender's value after `had her` was not searched |
| [offenders-value-after-verb-and-her-is-not-searched](offenders-value-after-verb-and-her-is-not-searched.md) | An offender's value after a verb and `her` was withheld |
| [old-backup-reinstates-merged-messages](old-backup-reinstates-merged-messages.md) | A backup of 0.3.0 reinstated a retracted message inside a merged document |
| [old-disk-imports-miss-peer](old-disk-imports-miss-peer.md) | After a handover from an old disk, acknowledged imports had to be repeated |
| [old-file-completes-recovery](old-file-completes-recovery.md) | An old export with rows that were never imported completed a recovery |
| [one-archive-credentials-stop-service](one-archive-credentials-stop-service.md) | One archive's credentials failed every archived fetch |
| [open-pipe-hides-failed-commit](open-pipe-hides-failed-commit.md) | An open pipe hid a failed commit |
| [open-pipe-leaves-possible-copies-outdated](open-pipe-leaves-possible-copies-outdated.md) | An open pipe changed a possible copy, and `status` did not show it |
| [opening-surname-is-a-pattern-word](opening-surname-is-a-pattern-word.md) | A surname that opened a question was only a pattern word |
| [option-object-loses-marking](option-object-loses-marking.md) | A pick list's option lost its marking |
| [ordinary-flag-column-marks-row](ordinary-flag-column-marks-row.md) | A product's flag restricted its row |
| [ordinary-name-variant-not-listed](ordinary-name-variant-not-listed.md) | A plural, a nickname or a shortened street was not even a possible match |
| [ordinary-number-near-card-or-pin-lost](ordinary-number-near-card-or-pin-lost.md) | A price and an account were masked and not found |
| [other-city-in-json-is-full-match](other-city-in-json-is-full-match.md) | An address in pasted JSON matches another city (replaced) |
| [other-party-qualifier-removes-holder](other-party-qualifier-removes-holder.md) | Another party's birth date or routing number removed the holder |
| [outage-reports-stale-quorum-refusal](outage-reports-stale-quorum-refusal.md) | An outage was reported with an old `quorum_not_met` |
| [overdue-leaf](overdue-leaf.md) | A leaf that answered pings, but did not deliver, kept its silos out of second answers |
| [overload-on-10-cpus](overload-on-10-cpus.md) | The overload scenarios fail on 10 CPUs |
| [overload-onset-times-out-searched-calls](overload-onset-times-out-searched-calls.md) | At the onset of an overload, searched calls timed out and a light member was refused |
| [overloaded-call-is-charged](overloaded-call-is-charged.md) | A call that was refused as `overloaded` had been charged |
| [overloaded-client-refuses-fetches](overloaded-client-refuses-fetches.md) | An overloaded client refused fetches |
| [oversized-call-waits-for-parser](oversized-call-waits-for-parser.md) | An oversized request was refused as `overloaded` |
| [oversized-record-fails-whole-batch](oversized-record-fails-whole-batch.md) | One request failed the other questions of its batch |
| [overtaken-original-uses-free-repeat](overtaken-original-uses-free-repeat.md) | A call was charged twice after a resend overtook its original |
| [padded-id-undoes-retraction](padded-id-undoes-retraction.md) | A padded ID undid a retraction |
| [padded-key-differs-between-formats](padded-key-differs-between-formats.md) | A padded key had another ID in JSON than in CSV |
| [padded-policy-stops-service](padded-policy-stops-service.md) | One member padded a policy's signatures, and clients got no answer |
| [page-number-or-product-marks-record](page-number-or-product-marks-record.md) | A page number restricted a file |
| [page-without-token-after-restart](page-without-token-after-restart.md) | A page without a token skipped a record after a silo's restart |
| [paged-index-stays-resident](paged-index-stays-resident.md) | Linux could not reclaim pages of a paged index |
| [paging-ends-before-last-record](paging-ends-before-last-record.md) | Paging ended before the last record |
| [paging-skips-truncated-citations](paging-skips-truncated-citations.md) | Paging skipped the records that an earlier page had no room for |
| [part-of-card-confirmed-without-charge](part-of-card-confirmed-without-charge.md) | A long part of an unlabelled card can be confirmed without a charge |
| [partition-refuses-question-with-exclusion](partition-refuses-question-with-exclusion.md) | One lost link refused the questions that exclude a silo |
| [party-filter-reads-count-as-exact](party-filter-reads-count-as-exact.md) | A role filter omitted a member whose suspect record was not cited |
| [party-in-a-secrets-mask-is-lost](party-in-a-secrets-mask-is-lost.md) | A party inside the mask of a secret or a treatment was not found |
| [party-masked-as-condition-or-secret](party-masked-as-condition-or-secret.md) | A party or a plain reply was masked as a condition or secret |
| [password-after-event-label-confirmed-by-guess](password-after-event-label-confirmed-by-guess.md) | A password after an event could be confirmed |
| [past-retirement-date-stops-service](past-retirement-date-stops-service.md) | A retirement date in the past stopped the service |
| [pasted-alert-list-withholds-its-note](pasted-alert-list-withholds-its-note.md) | A pasted list of alerts restricted its note |
| [pasted-list-items-merge-or-split](pasted-list-items-merge-or-split.md) | Items of a pasted list were split or merged |
| [patients-condition-quoted-in-company-name](patients-condition-quoted-in-company-name.md) | A customer's condition was quoted in a company's name |
| [pause-delays-simulated-failover](pause-delays-simulated-failover.md) | A pause of the test process delayed a simulated failover |
| [pause-succeeds-but-silo-releases](pause-succeeds-but-silo-releases.md) | `pause` and `block` exited with 0 while the silo released |
| [paused-coordinator-cuts-websocket-silos](paused-coordinator-cuts-websocket-silos.md) | One paused coordinator cut off the WebSocket silos |
| [paused-coordinator-fails-waiting-calls](paused-coordinator-fails-waiting-calls.md) | A paused coordinator failed calls that waited for all silos |
| [paused-coordinator-refuses-question-early](paused-coordinator-refuses-question-early.md) | A paused coordinator rarely gets a question refused within a second (open) |
| [paused-coordinator-refuses-websocket-questions](paused-coordinator-refuses-websocket-questions.md) | One paused coordinator refused questions when silos used WebSockets |
| [paused-leaf-loses-late-replies](paused-leaf-loses-late-replies.md) | A paused leaf lost the late replies of the batches before its pause |
| [paused-leaf-omits-healthy-silos](paused-leaf-omits-healthy-silos.md) | A first answer omitted the healthy silos of a paused leaf |
| [paused-write-expires-backlog](paused-write-expires-backlog.md) | A pause during a log write expires batches that the silo could answer |
| [pay-yourself-scam-sends-victims-contact](pay-yourself-scam-sends-victims-contact.md) | A victim's contact was sent in a pay-yourself scam |
| [payers-birth-date-removes-payee](payers-birth-date-removes-payee.md) | A payer's birth date removed the payee's holder |
| [payment-names-a-clinic](payment-names-a-clinic.md) | A payment to a clinic named the clinic |
| [pdf-id-depends-on-earlier-files](pdf-id-depends-on-earlier-files.md) | A PDF's ID in 0.3.0 depends on the files before it |
| [pdf-overhang-joins-words](pdf-overhang-joins-words.md) | A PDF lost the spaces between words |
| [pdf-space-fix-changes-id-without-alias](pdf-space-fix-changes-id-without-alias.md) | Keeping a PDF's spaces undid its retraction |
| [pdf-table-with-close-columns-not-masked](pdf-table-with-close-columns-not-masked.md) | A PDF's table with close columns lost its headings |
| [pdf-title-and-empty-cell-shift-headings](pdf-title-and-empty-cell-shift-headings.md) | A title and an empty cell shifted a PDF's headings |
| [pending-export-is-taken-for-repetition](pending-export-is-taken-for-repetition.md) | An export of the downtime was taken for a repetition |
| [phrase-across-a-cut](phrase-across-a-cut.md) | A phrase was missed where the index divided its record |
| [phrase-respaced-twice](phrase-respaced-twice.md) | A phrase that was respaced in two places was missed |
| [phrase-spacing-not-ignored](phrase-spacing-not-ignored.md) | A phrase depended on spacing |
| [placeholder-birth-date-hides-holder](placeholder-birth-date-hides-holder.md) | A placeholder birth date or unit hid a holder |
| [placeholder-in-array-erases-values](placeholder-in-array-erases-values.md) | The placeholder of an array replaced its values |
| [placeholder-of-another-table-erases-row](placeholder-of-another-table-erases-row.md) | A placeholder erased another table's row |
| [placeholder-or-other-field-contradicts-subject](placeholder-or-other-field-contradicts-subject.md) | A placeholder or another field removed a holder |
| [placeholder-pins-replaced-text](placeholder-pins-replaced-text.md) | A placeholder gave a replaced text a newer version |
| [placeholder-time-makes-export-old](placeholder-time-makes-export-old.md) | An unzipped export counted as written in 1980 |
| [placeholder-with-offset-date-erases-another-tables-row](placeholder-with-offset-date-erases-another-tables-row.md) | A placeholder dated at local midnight withheld another table's row |
| [plain-column-of-another-party](plain-column-of-another-party.md) | A plain column was given to the wrong party |
| [plain-html-rows-take-menu-as-header](plain-html-rows-take-menu-as-header.md) | A row of tabs labelled a form below it |
| [plural-or-numbered-category-column-ignored](plural-or-numbered-category-column-ignored.md) | A `Categories` column marked nothing |
| [policy-status-passes-paused-replica](policy-status-passes-paused-replica.md) | `policy status` passed a paused replica |
| [positioned-cover-reveals-html-text](positioned-cover-reveals-html-text.md) | Text below a positioned box of an HTML page is quoted |
| [postgresql-trigger-logs-discarded-rows](postgresql-trigger-logs-discarded-rows.md) | The manual's PostgreSQL trigger logged rows that the table discarded |
| [postgresql-trigger-needs-privileges](postgresql-trigger-needs-privileges.md) | The manual's new PostgreSQL trigger refused or missed an application's writes |
| [prepare-upgrade-reuses-stale-review](prepare-upgrade-reuses-stale-review.md) | A repeated `prepare-upgrade` reused its first review |
| [preview-moves-button-during-click](preview-moves-button-during-click.md) | A preview moved the Confirm button during a click |
| [privilege-legend-lost](privilege-legend-lost.md) | A visible legend did not mark its file |
| [privilege-legend-read-as-footer](privilege-legend-read-as-footer.md) | A lawyer's legend was read as a footer |
| [privileged-copy-under-other-name](privileged-copy-under-other-name.md) | A privileged file's copy under another name was restricted only if it was already stored |
| [profile-has-unusable-desk](profile-has-unusable-desk.md) | A profile named `0.0.0.0` as its desk, and did not say that its holder stayed revoked |
| [program-ignores-remembered-columns](program-ignores-remembered-columns.md) | `import_documents` ignored the options of its source |
| [prompt-connective-unmasks-reply](prompt-connective-unmasks-reply.md) | A prompt with `and` showed its reply |
| [property-tests-depend-on-luck](property-tests-depend-on-luck.md) | Property tests could fail by luck |
| [proposal-ignores-lapsed-member](proposal-ignores-lapsed-member.md) | A proposal counted a lapsed member toward the quorum |
| [proxy-never-loads-late-credentials](proxy-never-loads-late-credentials.md) | A proxy that started without credentials never loaded them |
| [purpose-with-name-reaches-logs](purpose-with-name-reaches-logs.md) | A purpose with a name reached other members' logs |
| [question-about-own-case-sends-the-victim](question-about-own-case-sends-the-victim.md) | A question about the asker's own case sent its only name |
| [question-drops-identifier-without-notice](question-drops-identifier-without-notice.md) | An identifier beside a subject was dropped |
| [question-inside-story-sends-tax-id](question-inside-story-sends-tax-id.md) | A question inside a narrative sent the victim's tax ID |
| [question-invents-qualifier](question-invents-qualifier.md) | The parser invented a qualifier |
| [quorum-refusal-charged-twice](quorum-refusal-charged-twice.md) | With more than four aggregators, a question without a quorum was charged twice |
| [quorum-refusals-drain-retry-budget](quorum-refusals-drain-retry-budget.md) | One investigator's quorum refusals used up a shared client's retries |
| [quoted-field-unmasks-secret](quoted-field-unmasks-secret.md) | A quoted field showed its second secret |
| [quoted-password-confirmed](quoted-password-confirmed.md) | A stated password in quotation marks could be confirmed |
| [raised-latency-collapses-burst-window](raised-latency-collapses-burst-window.md) | A rise of the link's latency slowed a burst to one call per round trip |
| [readmitted-member-loses-revocations](readmitted-member-loses-revocations.md) | A revoked profile worked again when its member was added back |
| [reconciler-hides-failed-copy](reconciler-hides-failed-copy.md) | A reply could skip the anchor of a failed copy |
| [record-misdated](record-misdated.md) | Records were misdated |
| [record-or-part-lost-with-exit-code-0](record-or-part-lost-with-exit-code-0.md) | Records and parts were lost with exit code 0 |
| [record-parts-dropped](record-parts-dropped.md) | Parts of records were dropped |
| [record-read-as-further-header](record-read-as-further-header.md) | A record was read as a further header |
| [records-dropped-silently](records-dropped-silently.md) | Whole records were dropped or overwritten |
| [records-of-one-command-overwritten](records-of-one-command-overwritten.md) | Records with inferred IDs replaced each other |
| [recovered-documents-refuse-their-own-files](recovered-documents-refuse-their-own-files.md) | Recovered documents refused their own files |
| [recovery-accepts-import-without-options](recovery-accepts-import-without-options.md) | A recovery took a file without its options for a correction |
| [recovery-accepts-superseded-row](recovery-accepts-superseded-row.md) | A recovery took a row that its own command had replaced for a correction |
| [recovery-changes-shared-id](recovery-changes-shared-id.md) | A recovery changed the ID of a message that two sources hold |
| [recovery-lifts-content-block](recovery-lifts-content-block.md) | A recovery imported retracted content under a lost document's ID |
| [recovery-names-import-forever](recovery-names-import-forever.md) | `status` named one export forever |
| [recovery-of-outdated-record-drops-correction](recovery-of-outdated-record-drops-correction.md) | An outdated document was recovered from the first file that had its ID |
| [recovery-of-resorted-export-fails](recovery-of-resorted-export-fails.md) | A recovery from a sorted export never ended |
| [recovery-order-loses-variant-row](recovery-order-loses-variant-row.md) | Rows with one hash could be recovered only in their first order |
| [recovery-refuses-first-named-variant-row](recovery-refuses-first-named-variant-row.md) | A recovery refused a row that equalled a replaced one |
| [recovery-restores-redacted-original](recovery-restores-redacted-original.md) | A recovery restored the original of a redacted row |
| [recovery-serves-copy-of-retracted-row](recovery-serves-copy-of-retracted-row.md) | A recovery served the copies of a retracted row |
| [recovery-serves-replaced-text](recovery-serves-replaced-text.md) | Following `status` after a restore served replaced text |
| [recovery-takes-legacy-version-for-correction](recovery-takes-legacy-version-for-correction.md) | A recovery took an earlier release's replaced version for a correction |
| [recovery-takes-misread-copy-for-correction](recovery-takes-misread-copy-for-correction.md) | A recovery took a copy without a column for a correction |
| [recovery-with-repeated-rows-never-ends](recovery-with-repeated-rows-never-ends.md) | Identical rows made a recovery endless |
| [redaction-in-later-batch-leaves-original](redaction-in-later-batch-leaves-original.md) | A redaction in a later batch left its original |
| [refit-lowers-pattern-quality](refit-lowers-pattern-quality.md) | The refitted pattern models were worse than those of 0.5.0 |
| [refund-sends-victims-account](refund-sends-victims-account.md) | The account that received a victim's refund was sent |
| [refunded-transfers-destination-is-not-searched](refunded-transfers-destination-is-not-searched.md) | The destination of a refunded transfer is not searched (partly open) |
| [refusal-leaves-stale-preview](refusal-leaves-stale-preview.md) | A refused question had no preview, or that of earlier text |
| [refused-export-counts-as-a-state](refused-export-counts-as-a-state.md) | After an old export had marked a file, a recovery refused the current one |
| [refused-run-hides-saved-screening](refused-run-hides-saved-screening.md) | After a refused run, `--repeat-missed` dropped the earlier hits |
| [refused-snapshot-changes-records](refused-snapshot-changes-records.md) | A refused snapshot took over records and settings |
| [regressions-of-forms-names-and-requests](regressions-of-forms-names-and-requests.md) | A checked item, a middle name and an early request were lost |
| [regrouped-account-is-missed](regrouped-account-is-missed.md) | An unlabelled account that a record divided differently was missed without a notice |
| [reimport-of-moved-file-keeps-old-copy](reimport-of-moved-file-keeps-old-copy.md) | A misread file that had moved was stored twice |
| [rejected-webhook-event-blocks-others](rejected-webhook-event-blocks-others.md) | One rejected webhook event blocked all later ones |
| [remembered-option-drops-sdk-field](remembered-option-drops-sdk-field.md) | A remembered option dropped a program's explicit field |
| [removed-file-loses-its-correction](removed-file-loses-its-correction.md) | A repeated directory reverts the correction of a file that has left it (partly open) |
| [removed-member-cannot-write-join-request](removed-member-cannot-write-join-request.md) | A removed member that had rotated its keys could not ask to return |
| [removed-member-fails-export-and-corpus](removed-member-fails-export-and-corpus.md) | A removed member failed `cluster up --corpus` and `export-log` |
| [removed-tax-id-is-saved](removed-tax-id-is-saved.md) | A tax ID that an edit removed was saved |
| [renewal-reinstates-replaced-key](renewal-reinstates-replaced-key.md) | A renewal put a replaced key back in force |
| [repeat-behind-backlog-is-charged-again](repeat-behind-backlog-is-charged-again.md) | A repeat at the end of a large backlog was charged again |
| [repeated-event-of-0-5-0-rejected](repeated-event-of-0-5-0-rejected.md) | An `append` source rejected a repeated Debezium event that 0.5.0 had stored |
| [repeated-group-label-releases-restricted-rows](repeated-group-label-releases-restricted-rows.md) | A group's repeated label ended the grouping |
| [repeated-join-fails-after-lost-files](repeated-join-fails-after-lost-files.md) | Repeating `join` failed with a key backup from a rotation |
| [repeated-reference-quadratic](repeated-reference-quadratic.md) | A question that repeated a pronoun took quadratic time |
| [repeated-revocations-exhaust-limit](repeated-revocations-exhaust-limit.md) | Repeated revocations used up the limit |
| [repeated-secret-masks-surname](repeated-secret-masks-surname.md) | The mask of a repeated secret took a surname |
| [replaced-answer-cannot-wait-for-missed](replaced-answer-cannot-wait-for-missed.md) | `wait_for_missed` raised AttributeError for a result of `dataclasses.replace` |
| [replaced-replica-without-archives-reports-ready](replaced-replica-without-archives-reports-ready.md) | A replacement replica without archives reported nothing |
| [reply-after-a-remark-is-misread](reply-after-a-remark-is-misread.md) | After a remark, a secret was quoted and an account was withheld |
| [reply-after-rejection-masked-as-secret](reply-after-rejection-masked-as-secret.md) | The reply to a new request was masked after a rejected secret |
| [reply-to-a-secrets-prompt-is-quoted](reply-to-a-secrets-prompt-is-quoted.md) | A secret was quoted after a withheld prompt, or in the clause after its label |
| [reported-accusation-sends-victims-name](reported-accusation-sends-victims-name.md) | A victim's name was sent as an accused customer's |
| [request-id-lost-with-profile](request-id-lost-with-profile.md) | A repeated `request_id` was asked again after the gateway's profile was replaced |
| [request-stays-in-former-case](request-stays-in-former-case.md) | A moved answer left its requests and its watch's hits in the former case |
| [request-without-speaker-unmasks-reply](request-without-speaker-unmasks-reply.md) | A reply without a speaker was quoted |
| [requested-customer-is-not-searched](requested-customer-is-not-searched.md) | A question about the asker's own mule searched nobody |
| [resaved-export-undoes-retraction](resaved-export-undoes-retraction.md) | A retracted record returns when its export is saved again |
| [resent-batch-charges-call-twice](resent-batch-charges-call-twice.md) | A resent batch used up a call's waivers |
| [respaced-copy-lifts-restriction](respaced-copy-lifts-restriction.md) | A copy with other white space dropped the marking of its original |
| [restart-forgets-missing-import](restart-forgets-missing-import.md) | A restart during a recovery forgot a missing import |
| [restarted-root-serves-before-its-links](restarted-root-serves-before-its-links.md) | A large roster's restarted root answered before its silos had dialed it |
| [restarted-version-freezes-record](restarted-version-freezes-record.md) | Current snapshots were skipped after a version went backward |
| [restore-accepts-backup-of-lost-key](restore-accepts-backup-of-lost-key.md) | `restore` accepted the backup of a lost key |
| [restore-after-accept-outdated-never-recovers](restore-after-accept-outdated-never-recovers.md) | A restore after `accept-loss --outdated` never recovered |
| [restore-drops-superseded-rows](restore-drops-superseded-rows.md) | After a restore, a listed file reverted corrections |
| [restore-undoes-outdated-restriction](restore-undoes-outdated-restriction.md) | A restore made an outdated document searchable again |
| [restored-backup-waits-for-possible-copy](restored-backup-waits-for-possible-copy.md) | A restored backup waited for a row that it had |
| [restored-record-stays-in-former-source](restored-record-stays-in-former-source.md) | After a restore, a record that had changed sources stayed in its former one |
| [restored-standby-fences-primary](restored-standby-fences-primary.md) | A standby that was restored from a backup fenced a healthy primary |
| [restricted-copy-counted-as-unchanged](restricted-copy-counted-as-unchanged.md) | A snapshot counted a newly restricted copy as unchanged |
| [restricted-goods-restricts-row](restricted-goods-restricts-row.md) | `Restricted Goods` restricted its row |
| [restricted-label-in-html-footer-lost](restricted-label-in-html-footer-lost.md) | A page with `<footer>Restricted</footer>` was quoted |
| [restricted-label-in-multiline-margin-lost](restricted-label-in-multiline-margin-lost.md) | `Restricted` on its own line of a header marked nothing |
| [restricted-marking-lost](restricted-marking-lost.md) | A restricted row or a SAR lost its marking |
| [restricted-option-disables-other-markings](restricted-option-disables-other-markings.md) | `--column is_restricted=` turned off other markings |
| [restricted-pdf-footer-beside-page-number-lost](restricted-pdf-footer-beside-page-number-lost.md) | A PDF with `Restricted` beside its page number was quoted |
| [restricted-record-changes-grades](restricted-record-changes-grades.md) | A withdrawn record changed grades until compaction |
| [restricted-term-not-withheld](restricted-term-not-withheld.md) | The bank's own subpoena was quoted |
| [resumed-upgrade-import-reverts-corrections](resumed-upgrade-import-reverts-corrections.md) | A resumed import after an upgrade reverted corrections |
| [retired-code-creates-storage-key](retired-code-creates-storage-key.md) | Retired code created the next storage key |
| [retracted-file-delays-rows-of-another-source](retracted-file-delays-rows-of-another-source.md) | A retracted file kept another source's rows waiting |
| [retracted-file-keeps-overwritten-text](retracted-file-keeps-overwritten-text.md) | A retracted file that was moved over another left that one's text |
| [retracted-narrative-returns-in-follow-up-row](retracted-narrative-returns-in-follow-up-row.md) | A retracted narrative returned in a follow-up row |
| [retracted-path-swallows-namesake](retracted-path-swallows-namesake.md) | A retracted file's name silently blocked another directory's file |
| [retracted-record-returns](retracted-record-returns.md) | A retracted record returned under another derived ID |
| [retracted-row-hides-vanished-sibling](retracted-row-hides-vanished-sibling.md) | One retracted row of 0.4.0 hid that another had vanished |
| [retracted-row-returns-beside-same-account](retracted-row-returns-beside-same-account.md) | A retracted row returns beside a row with its account |
| [retracted-row-returns-with-masked-account](retracted-row-returns-with-masked-account.md) | A retracted row returned with a masked account |
| [retraction-blocks-rows-with-a-standard-sentence](retraction-blocks-rows-with-a-standard-sentence.md) | A retraction blocked a row that shared one standard sentence |
| [retraction-during-snapshot-admits-edit](retraction-during-snapshot-admits-edit.md) | A retraction during a snapshot did not hold back the row's edit |
| [retraction-in-recovery-misses-copy](retraction-in-recovery-misses-copy.md) | A retraction during a recovery missed the file's copies |
| [retraction-in-recovery-misses-reformatted-file](retraction-in-recovery-misses-reformatted-file.md) | A retraction during a recovery missed the file's copy in another format |
| [retraction-list-ignores-its-flags](retraction-list-ignores-its-flags.md) | A retraction list's `N` rows were retracted |
| [retraction-list-misread-during-recovery](retraction-list-misread-during-recovery.md) | A retraction list was misread during a recovery |
| [retraction-list-skips-ids](retraction-list-skips-ids.md) | A retraction list skipped stored IDs |
| [retraction-list-title-reads-as-flag-column](retraction-list-title-reads-as-flag-column.md) | A retraction list's title was read as a column of flags |
| [retraction-misses-alias-on-other-machine](retraction-misses-alias-on-other-machine.md) | A failover undid the retraction of an upgraded file |
| [retraction-misses-concurrent-correction](retraction-misses-concurrent-correction.md) | A retraction missed copies of a concurrent correction |
| [retraction-misses-copy-with-other-columns](retraction-misses-copy-with-other-columns.md) | A retraction missed a stored copy that had other columns |
| [retraction-misses-stored-copies](retraction-misses-stored-copies.md) | A retraction left stored copies of its record |
| [retraction-of-absent-row-blocks-its-label](retraction-of-absent-row-blocks-its-label.md) | Open: retracting an absent row blocks its label |
| [retraction-of-deleted-record-leaves-copies](retraction-of-deleted-record-leaves-copies.md) | Retracting a deleted record left its stored copies searchable |
| [retraction-of-merged-id-misses-messages](retraction-of-merged-id-misses-messages.md) | Retracting merged messages' ID left all but the first |
| [retraction-removes-distinct-rows](retraction-removes-distinct-rows.md) | A retraction, or the first boot after an upgrade, removed other customers' rows |
| [retraction-removes-row-with-equal-digest](retraction-removes-row-with-equal-digest.md) | A retraction removed a row with the same text and another title or time |
| [retraction-removes-rows-with-its-stock-sentence](retraction-removes-rows-with-its-stock-sentence.md) | A retraction, and the upgrade, removed other customers' rows with the retracted record's sentence |
| [retraction-stalls-open-pipe](retraction-stalls-open-pipe.md) | One retracted row stopped every open pipe of rows without a key |
| [retractions-stall-snapshot](retractions-stall-snapshot.md) | A job of retractions kept a snapshot from committing, and blocked every other import |
| [reversed-two-item-reply-unmasks-secret](reversed-two-item-reply-unmasks-secret.md) | A secret that came first in a two-item reply was quoted |
| [revocation-ignored-after-clock-skew](revocation-ignored-after-clock-skew.md) | A revocation had no effect on a profile from a faster clock |
| [revocation-work-is-undercharged](revocation-work-is-undercharged.md) | A silo's revocation frames could exceed its share of an aggregator's time |
| [revocations-exceed-hello](revocations-exceed-hello.md) | Revocations within their limit stopped the service |
| [revoke-succeeds-without-aggregator](revoke-succeeds-without-aggregator.md) | `silo revoke` succeeded although no aggregator had the revocation |
| [revoked-person-reads-screening-hits](revoked-person-reads-screening-hits.md) | A revoked person read a screening's hits |
| [role-given-to-another-party](role-given-to-another-party.md) | A row's role was given to another party |
| [role-missing-if-text-repeats-party](role-missing-if-text-repeats-party.md) | A role was missing if the text repeated the party |
| [role-of-one-subject-hides-another](role-of-one-subject-hides-another.md) | The role of one subject was shown for another, and hid its holder |
| [rolling-coordinator-restart-refuses-websocket-questions](rolling-coordinator-restart-refuses-websocket-questions.md) | A rolling restart of the coordinators refused questions if silos use WebSockets |
| [rotate-key-as-root-stops-silo](rotate-key-as-root-stops-silo.md) | `rotate-key` by root made the silo exit |
| [round-code-read-as-amount](round-code-read-as-amount.md) | A round security code was shown as an amount |
| [routing-seeds](routing-seeds.md) | Rare wrongful refusals in the routing simulation |
| [row-id-moves-to-other-record](row-id-moves-to-other-record.md) | A row's ID moved to another record |
| [row-reinserted-in-one-commit-is-lost](row-reinserted-in-one-commit-is-lost.md) | A row that one commit deleted and inserted again was lost |
| [row-replaces-earlier-row-of-other-file](row-replaces-earlier-row-of-other-file.md) | A row replaced an earlier release's row of another file |
| [row-returns-without-equal-column](row-returns-without-equal-column.md) | A retracted row returned without one of two text columns |
| [row-version-outranks-binlog](row-version-outranks-binlog.md) | A row's counter or time outranked MySQL's binlog position |
| [row-without-its-marking-column-lifts-restriction](row-without-its-marking-column-lifts-restriction.md) | A row that did not show a marking lifted it |
| [row-without-version-overrides-stored-version](row-without-version-overrides-stored-version.md) | A row without a readable version counted as the newest |
| [rows-with-one-id-keep-latest-date](rows-with-one-id-keep-latest-date.md) | Rows that differed only in a date column kept the latest date |
| [ruled-pdf-cell-paragraphs-withheld-together](ruled-pdf-cell-paragraphs-withheld-together.md) | The paragraphs of a cell were withheld together |
| [sar-attachment-after-footer-is-quoted](sar-attachment-after-footer-is-quoted.md) | An attached SAR was quoted below a stock footer |
| [sar-elements-dropped-silently](sar-elements-dropped-silently.md) | A SAR batch's other elements were dropped silently |
| [sar-flag-with-edited-comment-keeps-row](sar-flag-with-edited-comment-keeps-row.md) | A row that became a SAR stayed searchable under its first ID |
| [sar-heading-after-any-line-loses-marking](sar-heading-after-any-line-loses-marking.md) | A SAR's heading below another line marked nothing |
| [sar-heading-below-sentence-loses-marking](sar-heading-below-sentence-loses-marking.md) | A SAR whose heading followed a sentence was quoted |
| [sar-status-sets-no-type](sar-status-sets-no-type.md) | `SAR File Date` and `SAR Status` set no type |
| [saved-ranges-only-grow](saved-ranges-only-grow.md) | Every failed save added a range that all silos kept for ever |
| [scam-subpoena-hides-holder](scam-subpoena-hides-holder.md) | A scammer's subpoena hid a holder |
| [scan-for-copies-stalls-retractions](scan-for-copies-stalls-retractions.md) | Retracting a record that 0.5.0 deleted stalled every other retraction |
| [scattered-passage-displaces-full-match](scattered-passage-displaces-full-match.md) | Scattered words displaced a full match (replaced) |
| [scattered-words-hide-exact-phrase](scattered-words-hide-exact-phrase.md) | Passages with scattered words hid the exact phrase |
| [scheme-noun-displaces-pattern-words](scheme-noun-displaces-pattern-words.md) | The noun `kiting` displaced a narrative's pattern words |
| [screening-asks-excluded-silo](screening-asks-excluded-silo.md) | A screening asked an excluded member |
| [screening-cell-searched-as-one-value](screening-cell-searched-as-one-value.md) | A screening cleared a subject whose cell had a role, a product code or an approximate birth date |
| [screening-ignores-roster-changes](screening-ignores-roster-changes.md) | A screening ignored a new member, and stopped for a removed one |
| [screening-invalid-routing-number-clears-holder](screening-invalid-routing-number-clears-holder.md) | A screening cleared an account beside an invalid routing number |
| [screening-joins-user-name-and-password](screening-joins-user-name-and-password.md) | A screening searched a user name joined to its neighbor |
| [screening-list-formats-silently-missed](screening-list-formats-silently-missed.md) | Ordinary list formats read as an all-clear |
| [screening-qualifier-of-other-party](screening-qualifier-of-other-party.md) | A screening gave one party's birth date or routing number to another |
| [screening-rejects-ordinary-subjects](screening-rejects-ordinary-subjects.md) | The new checks of a list rejected ordinary subjects |
| [screening-rejects-upper-case-business-name](screening-rejects-upper-case-business-name.md) | A screening dropped the name before a health term |
| [screening-rejects-value-after-email-or-hyphen](screening-rejects-value-after-email-or-hyphen.md) | A fix rejected a phone number after an e-mail address |
| [screening-repeat-drops-hit](screening-repeat-drops-hit.md) | A repeat discarded a hit that it had found |
| [screening-role-word-hides-both-names](screening-role-word-hides-both-names.md) | A screening cleared two people whose names a role word joined |
| [screening-sends-filtered-rows](screening-sends-filtered-rows.md) | A screening sent a workbook's hidden rows |
| [screening-sends-label-instead-of-value](screening-sends-label-instead-of-value.md) | A screening took a labelled value for a password |
| [screening-sends-label-joined-to-value](screening-sends-label-joined-to-value.md) | A screening cleared a number that had a label attached |
| [screening-sends-notes-and-sar-statements](screening-sends-notes-and-sar-statements.md) | A screening sent notes, SAR statements and PINs to every member |
| [screening-sends-sar-numbers-and-passwords](screening-sends-sar-numbers-and-passwords.md) | A screening sent the numbers of SARs, passwords and allegations |
| [screening-sends-unpunctuated-note](screening-sends-unpunctuated-note.md) | A screening sent a note in upper case as part of a name |
| [screening-sends-upper-case-note](screening-sends-upper-case-note.md) | A screening sent a remark in upper case |
| [screening-strings-raises-attribute-error](screening-strings-raises-attribute-error.md) | Screening a list of strings raised AttributeError |
| [screening-strips-letter-into-another-identifier](screening-strips-letter-into-another-identifier.md) | A screening searched a tax ID without its check letter |
| [sdk-calls-hang-forever](sdk-calls-hang-forever.md) | Calls of the SDK never returned |
| [sdk-import-drops-notes-and-keys](sdk-import-drops-notes-and-keys.md) | A case's notes from a program replaced each other |
| [sdk-replay-fails-on-stored-call](sdk-replay-fails-on-stored-call.md) | A program's replay failed at a call that the disk already had |
| [second-answer-holds-limit-exceeded](second-answer-holds-limit-exceeded.md) | A saved second answer held `limit_exceeded` |
| [second-call-about-account-replaces-first](second-call-about-account-replaces-first.md) | A second call about an account replaced the first |
| [second-rotation-overwrites-standby-key](second-rotation-overwrites-standby-key.md) | A second key rotation overwrote the standby's only current key |
| [secret-after-a-hesitation-is-quoted](secret-after-a-hesitation-is-quoted.md) | A secret was quoted after a withheld prompt and a hesitation |
| [secret-after-other-value-not-masked](secret-after-other-value-not-masked.md) | A secret after another value was quoted |
| [secret-without-known-label](secret-without-known-label.md) | A secret without a known label is quoted |
| [secret-word-in-an-unusual-wording-is-quoted](secret-word-in-an-unusual-wording-is-quoted.md) | A secret word was quoted unless a rule listed its wording |
| [section-314-b-request-is-withheld](section-314-b-request-is-withheld.md) | The standard request under section 314(b) was withheld |
| [selection-split-at-comma](selection-split-at-comma.md) | `--select` split a candidate at its comma |
| [sequence-number-of-reference-matches-account](sequence-number-of-reference-matches-account.md) | A reference's sequence number matched an account |
| [served-customer-is-sent](served-customer-is-sent.md) | A narrative sent the customer whom the bank served |
| [set-paused-integer-corrupts-controls](set-paused-integer-corrupts-controls.md) | `set_paused(1)` corrupted the controls file |
| [shared-comment-blocks-distinct-rows](shared-comment-blocks-distinct-rows.md) | A standard comment blocked distinct rows |
| [shared-value-blocks-later-rows](shared-value-blocks-later-rows.md) | A retraction blocks all later rows that share its hotline or boilerplate |
| [shedding-enlarges-windows](shedding-enlarges-windows.md) | Shedding by silos failed bulk calls, and enlarged both windows |
| [shipment-word-discloses-sealed-case](shipment-word-discloses-sealed-case.md) | A shipment disclosed a sealed case |
| [short-checklist-reply-negates-pattern](short-checklist-reply-negates-pattern.md) | A reply of No denied a short question's pattern |
| [short-passages-hide-exact-phrase](short-passages-hide-exact-phrase.md) | Short passages hid a record with the exact phrase |
| [short-passages-hide-partial-record](short-passages-hide-partial-record.md) | Short passages hide a record that lacks a word of the pattern (replaced) |
| [short-question-sends-stated-victim](short-question-sends-stated-victim.md) | A short question sent its stated victim as the only subject |
| [short-question-sends-victim](short-question-sends-victim.md) | A short question sent the asker's own victim without a selection |
| [short-quorum-query-stalls-others](short-quorum-query-stalls-others.md) | One asker without a quorum turned a paused silo into an outage |
| [short-quotation-drops-identifier](short-quotation-drops-identifier.md) | A short quotation's telephone or account was not searched |
| [short-stall-fails-wait-for-all](short-stall-fails-wait-for-all.md) | A stall of one second failed a question that waited for a silent silo |
| [signed-user-info-refuses-sign-in](signed-user-info-refuses-sign-in.md) | Signed UserInfo locked people out |
| [silent-provider-delays-every-question](silent-provider-delays-every-question.md) | A silent identity provider delayed every question by 10 s |
| [silo-accepts-commands-of-other-release](silo-accepts-commands-of-other-release.md) | A silo took another release's commands |
| [silo-pause-closes-tunnels](silo-pause-closes-tunnels.md) | A silo's own pause closed healthy tunnels |
| [silo-that-cannot-serve-keeps-role](silo-that-cannot-serve-keeps-role.md) | A silo that could not serve kept its role beside a healthy standby |
| [since-with-two-dates-closes-range](since-with-two-dates-closes-range.md) | `since` with two dates closed the range |
| [slow-coordinator-never-empties-backlog](slow-coordinator-never-empties-backlog.md) | A slow coordinator never emptied its backlog of connections |
| [slow-link-refuses-burst](slow-link-refuses-burst.md) | A burst behind a slow link was refused |
| [slow-release-log-stays-ready](slow-release-log-stays-ready.md) | A silo whose release log was too slow for any answer stayed ready |
| [slow-searches-drop-bulk-backlog](slow-searches-drop-bulk-backlog.md) | A bulk backlog was refused when its searches reached their deadline |
| [slower-clock-hides-release-file](slower-clock-hides-release-file.md) | A successor's slower clock hid its release file |
| [small-command-and-api-errors](small-command-and-api-errors.md) | Small errors of the commands and the API |
| [small-pdf-text-loses-letters](small-pdf-text-loses-letters.md) | Small PDF text lost letters |
| [snapshot-deletes-newer-feed-record](snapshot-deletes-newer-feed-record.md) | A snapshot deleted a record that the feed had added after the export |
| [snapshot-deletes-reinserted-key](snapshot-deletes-reinserted-key.md) | A snapshot deleted a key that a feed inserted during its analysis |
| [snapshot-deletes-unordered-feed-record](snapshot-deletes-unordered-feed-record.md) | A snapshot deleted a feed's newer record if their versions had no common order |
| [snapshot-erases-corrected-birth-date](snapshot-erases-corrected-birth-date.md) | A snapshot erased the corrected birth date of a row without a key |
| [snapshot-replaces-mode-of-job](snapshot-replaces-mode-of-job.md) | One snapshot made a daily job of changes delete its source |
| [sorted-answer-gives-invalid-receipt](sorted-answer-gives-invalid-receipt.md) | A sorted answer gave an invalid receipt |
| [spare-yields-to-removed-platform](spare-yields-to-removed-platform.md) | A restarted spare yielded to a machine whose platform was removed |
| [spark-markers-and-uncommitted-files](spark-markers-and-uncommitted-files.md) | Spark's `_SUCCESS` blocked snapshots, and its uncommitted files were imported |
| [spelling-shows-a-masked-name](spelling-shows-a-masked-name.md) | The spelling of a match showed a masked name |
| [split-images-leave-old-key](split-images-leave-old-key.md) | A changed key kept its old record if the update's images were in two imports |
| [split-name-joins-fields-of-two-people](split-name-joins-fields-of-two-people.md) | The name fields of two people were joined |
| [split-pair-signs-two-proposals](split-pair-signs-two-proposals.md) | Each machine of a split pair signed its own proposal |
| [staged-text-outlives-takeover](staged-text-outlives-takeover.md) | Retracted text stayed on the disk after a takeover |
| [stale-case-share-exposes-answers](stale-case-share-exposes-answers.md) | A stale case share opened answers that nobody shared |
| [stale-policy-confirms-revocations](stale-policy-confirms-revocations.md) | An earlier policy could confirm revocations |
| [stale-progress-answers-new-list](stale-progress-answers-new-list.md) | An abandoned screening's progress answered for another list |
| [stale-request-keys-refuse-first-question](stale-request-keys-refuse-first-question.md) | Stale request keys refused an idle client's first question |
| [stale-watch-hides-all-watches](stale-watch-hides-all-watches.md) | One watch of a former service hid all watches |
| [stall-outlasts-loop-lag](stall-outlasts-loop-lag.md) | A root's stall did not end while its event loop lagged |
| [stall-refuses-next-hello](stall-refuses-next-hello.md) | An aggregator's own stall refused a silo's next hello |
| [stalled-start-fences-later-start](stalled-start-fences-later-start.md) | A start that stalled in its imports fenced the later one |
| [standard-footer-restricts-ordinary-pdf](standard-footer-restricts-ordinary-pdf.md) | A footer's warning about passwords restricted its file (open for other warnings) |
| [standby-compares-logs-by-size](standby-compares-logs-by-size.md) | A standby that was in sync lacked release records and threads |
| [standby-exits-on-copied-address](standby-exits-on-copied-address.md) | A standby that was in sync exited at its takeover |
| [standby-ignores-damaged-catalog](standby-ignores-damaged-catalog.md) | A standby with a damaged catalog was in sync, and exited at its takeover |
| [standby-misses-silently-altered-log](standby-misses-silently-altered-log.md) | A running standby did not notice a log that its disk had altered |
| [standby-serves-old-disclosure](standby-serves-old-disclosure.md) | A standby took over with `[disclosure]` rules that the member had replaced |
| [standby-signs-second-proposal](standby-signs-second-proposal.md) | After a switch-over, a member signed two proposals for one version |
| [start-verifies-every-revocation](start-verifies-every-revocation.md) | An aggregator's start verified every revocation |
| [statement-about-secret-hides-next-turn](statement-about-secret-hides-next-turn.md) | A statement about a password masked the next turn |
| [statement-amid-unpunctuated-narrative](statement-amid-unpunctuated-narrative.md) | A restricted statement amid an unpunctuated narrative was quoted |
| [statement-line-read-as-fedwire-id](statement-line-read-as-fedwire-id.md) | A statement's line was read as one code |
| [step-9-after-accept-loss-reverts-restriction](step-9-after-accept-loss-reverts-restriction.md) | An unchanged repetition ended an accepted loss |
| [step-9-restores-superseded-row-without-id](step-9-restores-superseded-row-without-id.md) | A repeated file restored a replaced row without an ID |
| [step-9-reverts-correction-from-other-file](step-9-reverts-correction-from-other-file.md) | A repeated file reverted another file's correction |
| [step-9-reverts-corrections-of-0-2-0](step-9-reverts-corrections-of-0-2-0.md) | A repeated file reverted the corrections of 0.2.0 |
| [step-9-reverts-type-and-shortened-title](step-9-reverts-type-and-shortened-title.md) | A repeated file reverted a corrected type or title |
| [stock-footer-cancels-attachments-legend](stock-footer-cancels-attachments-legend.md) | A stock footer cancelled the legend before it |
| [stop-signal-lost-during-handover](stop-signal-lost-during-handover.md) | A silo ignored a SIGTERM that arrived while its boot ended |
| [store-outage-reported-as-quorum](store-outage-reported-as-quorum.md) | An outage of the stores was reported as `quorum_not_met` |
| [store-partition-reported-as-overload](store-partition-reported-as-overload.md) | Silos without stores were reported as an overload |
| [stored-watch-stops-after-typed-part-check](stored-watch-stops-after-typed-part-check.md) | A stored watch failed for all its subjects |
| [stray-quote-merges-tsv-rows](stray-quote-merges-tsv-rows.md) | Two stray quotes merged rows of a TSV |
| [stream-update-deletes-live-row](stream-update-deletes-live-row.md) | A Snowflake update that changed no exported column deleted its record |
| [struck-mark-divides-withheld-sentence](struck-mark-divides-withheld-sentence.md) | The mark of struck text divided a withheld sentence |
| [struck-text-quoted-as-current](struck-text-quoted-as-current.md) | Struck text was quoted as current |
| [subject-column-of-exported-mail-marks-nothing](subject-column-of-exported-mail-marks-nothing.md) | A privileged subject marked a message, but not its row in an export |
| [subject-homonym-types-message-as-sar](subject-homonym-types-message-as-sar.md) | A homonym in a subject made a message a SAR |
| [subject-spelling-silently-missed](subject-spelling-silently-missed.md) | Ordinary spellings of a subject were missed |
| [subset-snapshot-completes-recovery](subset-snapshot-completes-recovery.md) | An old subset of a source's only import completed a recovery |
| [superseded-desk-confirms-request](superseded-desk-confirms-request.md) | A superseded silo confirmed a request that was never sent |
| [superseded-key-skips-new-version](superseded-key-skips-new-version.md) | After the upgrade, an import skipped a row's new type or title |
| [superseded-silo-overwrites-veto](superseded-silo-overwrites-veto.md) | A superseded silo kept erasing its standby's veto |
| [supplement-drops-match-reasons](supplement-drops-match-reasons.md) | A supplement with `excerpt_silos` lost every match's reasons |
| [supplement-loses-corroborated-match](supplement-loses-corroborated-match.md) | Without word vectors, a supplement lost possible matches of a pattern |
| [surname-sar-withheld](surname-sar-withheld.md) | A party with the surname Sar was withheld |
| [switch-over-abandons-reindexing](switch-over-abandons-reindexing.md) | A large pair could not change its `[disclosure]` rules |
| [switch-over-gives-up-on-large-index](switch-over-gives-up-on-large-index.md) | `switch-over` failed after 300 s while the standby built its index |
| [tag-list-loses-marking](tag-list-loses-marking.md) | A tag list and negative names lost a marking |
| [takeover-contact-on-file-is-not-searched](takeover-contact-on-file-is-not-searched.md) | An offender's contact on file was withheld |
| [takeover-restores-lifted-control](takeover-restores-lifted-control.md) | A takeover brought back a lifted pause, block or veto |
| [tax-id-read-as-routing-number](tax-id-read-as-routing-number.md) | An unlabelled tax ID that is a valid routing number was quoted |
| [tax-id-with-other-label-is-quoted](tax-id-with-other-label-is-quoted.md) | A tax ID was quoted if another label was nearer |
| [test-reads-other-tests-log-records](test-reads-other-tests-log-records.md) | A test could read another test's log records |
| [text-beside-value-hides-holder](text-beside-value-hides-holder.md) | Text that touched a value hid its holder |
| [textless-table-deletes-exported-record](textless-table-deletes-exported-record.md) | Another table's Debezium event deleted a record that only an export had supplied |
| [thread-listed-twice-in-test](thread-listed-twice-in-test.md) | A test failed when a thread changed between two pages |
| [throttled-silos](throttled-silos.md) | Silos with just enough CPU time fell behind |
| [timed-caption-splits-restricted-sentence](timed-caption-splits-restricted-sentence.md) | A caption's time divided a restricted sentence |
| [timed-out-retraction-loses-copy-keys](timed-out-retraction-loses-copy-keys.md) | A retraction that timed out could lose the keys that block its copies |
| [tls-error-fails-archived-fetch](tls-error-fails-archived-fetch.md) | A TLS error of one bucket failed every archived fetch |
| [torn-save-breaks-audit-export](torn-save-breaks-audit-export.md) | A torn commit broke `audit --json` for good |
| [total-row-disables-retraction-flags](total-row-disables-retraction-flags.md) | A total below a list's flags retracted the rows to keep |
| [track-one-card-not-masked](track-one-card-not-masked.md) | A card beside a letter was quoted whole |
| [trailing-box-lowers-confirmed-pattern](trailing-box-lowers-confirmed-pattern.md) | Another field's empty box lowered a full match (partly open) |
| [transcript-reply-secret-not-masked](transcript-reply-secret-not-masked.md) | A transcript with timestamps quoted its secrets |
| [transcript-table-reply-not-masked](transcript-table-reply-not-masked.md) | A transcript in a table quoted its replies |
| [transcript-without-job-name-rejected](transcript-without-job-name-rejected.md) | A Transcribe result without a job name was rejected |
| [trigger-fails-after-added-column](trigger-fails-after-added-column.md) | The manual's trigger failed every write after an ADD COLUMN |
| [truncated-card-misses-identical-record](truncated-card-misses-identical-record.md) | A truncated card missed the identical record |
| [truncated-card-question-finds-nothing](truncated-card-question-finds-nothing.md) | A truncated card found nothing |
| [truncated-retraction-file-crashes-silo](truncated-retraction-file-crashes-silo.md) | A truncated retraction file killed the silo |
| [two-column-table-read-as-properties](two-column-table-read-as-properties.md) | A first table was skipped as a report's properties |
| [two-hung-proxies-fail-archived-fetches](two-hung-proxies-fail-archived-fetches.md) | Two hung proxies of five failed some archived fetches |
| [two-item-prompt-masks-first-item](two-item-prompt-masks-first-item.md) | The first of two requested items was masked, and the secret quoted |
| [two-names-become-one](two-names-become-one.md) | Two names that one word joined were searched as one |
| [two-row-header-loses-marking](two-row-header-loses-marking.md) | A header of two rows lost its marking column |
| [type-option-ignored-for-transcripts](type-option-ignored-for-transcripts.md) | `--type sar` was ignored for transcripts |
| [unauthenticated-policy-pages-stop-service](unauthenticated-policy-pages-stop-service.md) | Unsigned policies from two connections stopped all answers |
| [unavailable-fetch-waits-three-minutes](unavailable-fetch-waits-three-minutes.md) | A fetch from unreachable archives was repeated for minutes |
| [unchanged-import-lost-on-move-back](unchanged-import-lost-on-move-back.md) | An import that changed nothing on the standby was lost on the move back |
| [unchanged-placeholder-erases-rows-that-leave-export](unchanged-placeholder-erases-rows-that-leave-export.md) | A stored placeholder erased the rows that left its export |
| [unchecked-item-before-box-is-full-match](unchecked-item-before-box-is-full-match.md) | An unchecked item of a form was a full match (partly open) |
| [unchecked-reimport-reverts-correction](unchecked-reimport-reverts-correction.md) | Repeating an unchecked import reverted corrections |
| [undated-records-omitted-silently](undated-records-omitted-silently.md) | A date filter omitted undated records without naming their member |
| [unimproved-answer-ends-later-waits](unimproved-answer-ends-later-waits.md) | After a fruitless `wait_for_missed`, no later call added a silo |
| [unit-letter-becomes-direction](unit-letter-becomes-direction.md) | A unit was read as a house number |
| [unit-masks-house-number](unit-masks-house-number.md) | A unit before an address masked its house number |
| [unknown-signing-key-refused-or-waits](unknown-signing-key-refused-or-waits.md) | A token of a new signing key got 401, or waited 10 s for a hung provider |
| [unlabelled-last-four-misses-card](unlabelled-last-four-misses-card.md) | `****6467` does not find a card (open) |
| [unlisted-nickname-is-missed](unlisted-nickname-is-missed.md) | A nickname that the table lacks was not listed |
| [unpunctuated-transcript-withheld-whole](unpunctuated-transcript-withheld-whole.md) | A transcript without punctuation was withheld whole |
| [unqueued-retraction-loses-text-key](unqueued-retraction-loses-text-key.md) | A retraction that the ledger refused still erased its text |
| [unquoted-comma-shifts-marking](unquoted-comma-shifts-marking.md) | An unquoted comma moved a marking |
| [unreachable-replica-stops-follow-up](unreachable-replica-stops-follow-up.md) | One unreachable replica stopped a member's follow-up messages |
| [unreadable-archive-copy-not-rewritten](unreadable-archive-copy-not-rewritten.md) | A copy whose read failed was never rewritten |
| [unreadable-trust-file-keeps-standby-out](unreadable-trust-file-keeps-standby-out.md) | A profile that root issued kept the standby out of sync |
| [unreadable-trust-volume-revokes-standby](unreadable-trust-volume-revokes-standby.md) | A trust volume that failed reads prevented the takeover |
| [unrecognized-party-not-listed](unrecognized-party-not-listed.md) | A party was neither searched nor listed (partly open) |
| [unrestricted-value-restricts-row](unrestricted-value-restricts-row.md) | `0.00` and `Not restricted` restricted a row |
| [unsearched-name-sent-as-pattern-words](unsearched-name-sent-as-pattern-words.md) | A name that was not searched or selected was sent as pattern words |
| [unsent-batch-stays-open](unsent-batch-stays-open.md) | A batch that could not be sent stayed open for good |
| [update-member-twice-drops-new-keys](update-member-twice-drops-new-keys.md) | Two updates of one member dropped its new keys |
| [updated-contact-on-file-is-withheld](updated-contact-on-file-is-withheld.md) | A contact that an offender put on file was not searched |
| [upgrade-from-0-1-0-undoes-text-file-retraction](upgrade-from-0-1-0-undoes-text-file-retraction.md) | A text file that 0.1.0 retracted returned as rows |
| [upgrade-from-0-2-0-restores-lifted-restriction](upgrade-from-0-2-0-restores-lifted-restriction.md) | An upgrade from 0.2.0 restored a lifted restriction |
| [upgrade-hides-arrival-from-checked-watch](upgrade-hides-arrival-from-checked-watch.md) | An upgrade reset the arrival times |
| [upgrade-ignores-file-of-unchanged-import](upgrade-ignores-file-of-unchanged-import.md) | The upgrade ignored an import that had changed nothing |
| [upgrade-import-edits-watched-rows](upgrade-import-edits-watched-rows.md) | The import after an upgrade made watches report unedited rows |
| [upgrade-keeps-message-with-marked-attachment](upgrade-keeps-message-with-marked-attachment.md) | A message whose attachment is now marked stayed quoted |
| [upgrade-lists-path-that-leaks](upgrade-lists-path-that-leaks.md) | The upgrade listed paths whose import leaked |
| [upgrade-misses-marking-of-file-with-options](upgrade-misses-marking-of-file-with-options.md) | The upgrade missed the marking of a file that needs options |
| [upgrade-order-lifts-restriction](upgrade-order-lifts-restriction.md) | The order of `status` lifted a restriction |
| [upgrade-reimport-reverts-corrections](upgrade-reimport-reverts-corrections.md) | Importing a listed file again reverted later corrections |
| [upgrade-reimport-reverts-directory-correction](upgrade-reimport-reverts-directory-correction.md) | Repeating one file of a directory reverted a later file |
| [upgrade-reimport-reverts-late-correction](upgrade-reimport-reverts-late-correction.md) | Repeating a listed file reverted a correction made after the review |
| [upgrade-reimport-undoes-retraction](upgrade-reimport-undoes-retraction.md) | Importing files again after the upgrade from 0.2.0 undid retractions |
| [upgrade-restores-lifted-restriction](upgrade-restores-lifted-restriction.md) | An upgrade restored a restricted version that a later file had replaced |
| [upgrade-step-deletes-default-source](upgrade-step-deletes-default-source.md) | An upgrade step deleted the other files of the default source |
| [upgrade-treats-unreadable-file-as-gone](upgrade-treats-unreadable-file-as-gone.md) | The upgrade took an unreadable file for a deleted one |
| [upgraded-silo-waits-for-unrepeatable-import](upgraded-silo-waits-for-unrepeatable-import.md) | An upgraded silo waited for an import that no reader could repeat |
| [upper-case-name-unmasks-health-condition](upper-case-name-unmasks-health-condition.md) | A health condition after a name in upper case is not masked |
| [usage-falls-at-switch-over](usage-falls-at-switch-over.md) | Usage fell at a switch-over to a machine that had been fenced |
| [usage-omits-new-investigator](usage-omits-new-investigator.md) | `usage` omits a new investigator after the loss of a silo's disk and an aggregator |
| [user-name-masked-as-password](user-name-masked-as-password.md) | A user name in a password's position was not found |
| [validity-date-becomes-filter](validity-date-becomes-filter.md) | A document's validity became a filter |
| [value-in-turn-prefix-not-masked](value-in-turn-prefix-not-masked.md) | A value in a turn's prefix was quoted |
| [value-joined-to-another-field](value-joined-to-another-field.md) | A value that touched another field missed its holder |
| [value-of-another-label-is-masked-beside-a-password](value-of-another-label-is-masked-beside-a-password.md) | The value of another label was masked beside a password |
| [vanished-disk-leaves-standby-without-logs](vanished-disk-leaves-standby-without-logs.md) | A process whose disk had vanished declared a standby without its last releases in sync |
| [variants-of-fixed-answers](variants-of-fixed-answers.md) | Variants of fixed bugs still gave wrong answers |
| [verb-list-decides-a-secrets-recipient](verb-list-decides-a-secrets-recipient.md) | A list of verbs confirmed a secret, and lost a recipient |
| [verification-method-masks-accounts](verification-method-masks-accounts.md) | A method of verification masked a transfer's accounts |
| [veto-of-stopped-silo-misses-standby](veto-of-stopped-silo-misses-standby.md) | A stopped silo's veto never reached its standby |
| [veto-removal-misses-old-profile](veto-removal-misses-old-profile.md) | A lifted veto never reached a profile of 0.3.0 |
| [veto-unpublished-after-start](veto-unpublished-after-start.md) | A silo that started with a veto of the running code never published it |
| [victims-account-after-phrasal-verb-or-object-is-sent](victims-account-after-phrasal-verb-or-object-is-sent.md) | A victim's account was sent after `took over her` (partly open) |
| [victims-receiving-account-is-sent](victims-receiving-account-is-sent.md) | A victim's receiving account was sent |
| [wait-for-all-cites-superseded-boot](wait-for-all-cites-superseded-boot.md) | A first answer cited a superseded boot's retracted document |
| [wait-for-all-fails-on-late-replica-pause](wait-for-all-fails-on-late-replica-pause.md) | A replica that paused late in the wait failed `wait_for_all` calls |
| [wait-for-missed-raises](wait-for-missed-raises.md) | `wait_for_missed` raised although the first answer was saved |
| [wait-for-missed-supplements-old-answer](wait-for-missed-supplements-old-answer.md) | A new search could be saved with an old `asked_at` |
| [watch-answer-reads-as-all-clear](watch-answer-reads-as-all-clear.md) | A watch's saved answer read as an all-clear |
| [watch-check-deletes-case-share](watch-check-deletes-case-share.md) | After a new profile, a watch's check deleted its case's share |
| [watch-keeps-first-date](watch-keeps-first-date.md) | A watch kept its answer's first date |
| [watch-misses-records-across-upgrade](watch-misses-records-across-upgrade.md) | A watch missed records that arrived just before the upgrade |
| [watch-moved-during-check-leaves-answers](watch-moved-during-check-leaves-answers.md) | A watch that moved during a check left that check's answers in its former case |
| [watch-omits-edit-of-cited-record](watch-omits-edit-of-cited-record.md) | A watch omitted the edit of a record that it had shown |
| [watch-omits-unsent-name](watch-omits-unsent-name.md) | A watch said "Nothing new." although a name of its question was never sent |
| [watch-reads-omitted-count-as-ten](watch-reads-omitted-count-as-ten.md) | A watch reported new records at members that had imported nothing |
| [watch-skips-arrival-after-omission](watch-skips-arrival-after-omission.md) | A watch skipped what arrived before a check that left its subject out |
| [watermark-reveals-covered-text](watermark-reveals-covered-text.md) | A watermark revealed the text under black boxes |
| [webhook-compares-clock-with-sequence](webhook-compares-clock-with-sequence.md) | The webhook lost or repeated events |
| [white-part-of-cell-is-quoted](white-part-of-cell-is-quoted.md) | White text in a part of a cell was imported |
| [white-text-under-conditional-format-is-quoted](white-text-under-conditional-format-is-quoted.md) | White text in the range of any conditional format was quoted |
| [widened-marking-rules-hide-ordinary-notes](widened-marking-rules-hide-ordinary-notes.md) | New marking rules hid ordinary notes |
| [withdrawn-signing-key-accepted](withdrawn-signing-key-accepted.md) | Tokens of a withdrawn signing key were accepted |
| [withheld-copy-stalls-recovery](withheld-copy-stalls-recovery.md) | A withheld copy keeps a recovery from ending |
| [word-secret-is-quoted](word-secret-is-quoted.md) | A secret word was quoted beside its label, or when repeated |
| [word-symbol-loses-marking](word-symbol-loses-marking.md) | A check mark from Insert Symbol marked nothing |
| [word-transparent-text-quoted](word-transparent-text-quoted.md) | Word text without a fill was imported |
| [words-between-numbers-are-masked](words-between-numbers-are-masked.md) | Short words between two numbers were masked with them |
| [workbook-cover-legend-lost](workbook-cover-legend-lost.md) | A legend on a cover sheet marked nothing |
| [workbook-title-label-above-empty-row-lost](workbook-title-label-above-empty-row-lost.md) | A sheet's label above an empty row marked nothing |
| [zeroed-retraction-file-unblocks-document](zeroed-retraction-file-unblocks-document.md) | A zeroed block undid a retraction |
| [zip-code-matches-last-four](zip-code-matches-last-four.md) | A ZIP code matched a question for last four digits |
| [zip-placeholder-or-false-state-hides-holder](zip-placeholder-or-false-state-hides-holder.md) | A placeholder ZIP code contradicted an address |

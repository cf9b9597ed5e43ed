# Bugs

Each file tells how one bug showed, its cause, its fix and what that cost. They are grouped by the mechanism that had the bug.
One that is marked open has a row in the [known issues](../../docs/known-issues.md), which are the current list. What is left of one that is
assumed away is a limit of any such system, and stands among [the assumptions](../../docs/guarantees.md#assumptions).

## Buckets and shares

- [A locked backup without its manifest could be hidden](locked-backup-without-its-manifest-is-hidden.md)
- [Archived files stopped pruning, and the credentials were blamed](archived-files-blame-the-credentials.md)
- [A bucket that demands an encryption header took no backup](bucket-that-demands-encryption-takes-no-backup.md)
- [Deleted backups stayed as data in a versioned bucket](deleted-backups-stay-as-data-in-a-versioned-bucket.md)
- [A doubled slash in an S3 prefix gave a complete backup that could not be found](doubled-slash-in-s3-prefix-gives-a-backup-that-cannot-be-found.md)
- [Every local user could read the data and the S3 secret](every-local-user-can-read-data-and-the-s3-secret.md)
- [A store's proxy and private authority were ignored](proxy-and-private-authority-are-ignored.md)
- [Rounds without the right to delete exported everything again](rounds-without-the-right-to-delete-export-everything-again.md)
- [A refused round closed the bucket under other calls](a-refused-round-closed-the-bucket-under-other-calls.md)
- [Any refusal with status 400 ended the quicker checksum](any-bad-request-ended-the-quicker-checksum.md)
- [Each opening of a bucket asked for new credentials](each-opening-of-a-bucket-asked-for-credentials.md)
- [One bad download failed a restore, and could condemn a sound backup](one-bad-download-counts-as-damage.md)
- [A read that passed the SDK by had no limit on its time](trickling-read-has-no-limit.md)

## Keys and encryption of backups

- [An authority could not sign beside one with an RSA key of another size](authority-with-another-key-size-cannot-sign.md)
- [A cancelled backup's files outlasted its key file](cancelled-backup-stays-once-its-key-file-is-removed.md)
- [`backup delete` removed the full that plain incrementals needed](delete-removes-the-full-that-plain-incrementals-need.md)
- [A deleted plain backup may leave a gap that retained history could fill](deleted-plain-backup-may-leave-a-gap.md)
- [A metadata leader of 0.5.0 accepts a first key during an upgrade](earlier-leader-accepts-a-first-key.md)
- [An encrypted full of a plain moment destroyed restore points](encrypted-full-as-of-a-plain-moment-destroys-restore-points.md)
- [Encrypted rounds followed a plain chain](encrypted-rounds-follow-a-plain-chain.md)
- [A first encrypted full could be wrong beside nodes of 0.4.0](first-encrypted-full-beside-0.4.0-is-wrong.md)
- [A first encrypted full beside an unreadable manifest left a gap](first-encrypted-full-past-an-unreadable-manifest-leaves-a-gap.md)
- [The first key cut a paused schedule's hold short](first-key-cuts-a-paused-schedules-hold-short.md)
- [The first key, set during an incremental, left a gap](first-key-during-an-incremental-leaves-a-gap.md)
- [A full by hand after the first key left a gap](full-by-hand-after-first-key-leaves-a-gap.md)
- [`--keep` stopped when encryption started](keep-stops-when-encryption-starts.md)
- [A change of key as an incremental started broke the chain](key-change-as-an-incremental-starts-breaks-the-chain.md)
- [A change of key on a copy stopped the original's schedule](key-change-on-a-copy-stops-the-schedule.md)
- [A change of key with a lost answer stopped the schedule](key-change-with-a-lost-answer-stops-the-schedule.md)
- [One node with another key stopped continuous backup](one-nodes-other-key-stops-rounds.md)
- [Plain files stayed for good in an encrypted collection](plain-round-stays-in-an-encrypted-collection.md)
- [A recovery failed when its source changed key](restore-fails-when-its-source-changes-key.md)
- [A standby took its collection's first key too early](standby-takes-the-first-key-too-early.md)
- [`backup list` offered moments that its key could not open](list-offers-moments-that-its-key-cannot-open.md)
- [`status` was silent about a changed key](status-is-silent-about-a-changed-key.md)
- [A copy and a drill ask for the key twice](copy-and-drill-ask-for-the-key-twice.md) (open)
- [A schedule's copy stops after a new key at the same path](copy-stops-after-a-new-key-at-the-same-path.md) (open)
- [A key command that starts an agent times out](key-command-that-starts-an-agent-times-out.md) (open)

## Clients that follow a restore

- **Assumed away:** [A client left its healthy cluster for a drill](client-leaves-a-healthy-cluster-for-a-drill.md)
- [A restore listener that threw kept its client from following, silently](listener-that-throws-keeps-a-client-from-following.md)
- [Calls chained in a restore listener went to the lost cluster](listeners-chained-calls-go-to-the-old-cluster.md)
- [A scan ended early after its client had followed a restore](scan-ends-early-after-following-a-restore.md)
- [Java clients followed a switchover into a cancelled, empty standby](client-follows-into-a-cancelled-standby.md)
- [A client that follows restores went back to a former successor](client-goes-back-to-a-former-successor.md)
- [A drill on a former source took real writes](drill-on-a-former-source-takes-real-writes.md)

## Restores, rollbacks and standbys

- [A rollback that leaves no witness goes unnoticed](rollback-without-a-witness.md)
- [A rollback from a long chain killed nodes](rollback-from-a-long-chain-kills-nodes.md)
- [A rollback after a promotion took the former cluster's state](rollback-after-a-promotion-takes-the-old-clusters-state.md)
- [A dry run miscounted keys that had expired](dry-run-miscounts-keys-that-have-expired.md)
- [A backup during a rollback showed keys that had expired](backup-during-a-rollback-shows-expired-keys.md)
- **Open:** [A promotion at once read every key twice](promotion-at-once-reads-every-key-twice.md)
- [A restore has no hold in its first step](restore-is-pruned-while-it-prepares.md)
- **Open:** [A rollback filled the disk, and could not be cancelled](rollback-fills-the-disk-and-cannot-be-cancelled.md)
- **Open:** [Two hung restores held up a healthy one](two-hung-restores-hold-up-a-healthy-one.md)
- [A cancelled rollback stayed closed while its share hung](cancelled-rollback-stays-closed-on-a-hung-share.md)
- [A damaged identity file stopped a standby from applying sound backups](damaged-identity-stops-a-standby.md)
- [A share that hung under a restore stopped every other collection](hung-share-under-a-restore-stops-every-other-collection.md)
- [`init --restore --as-of AGE` could not be repeated](init-restore-with-an-age-cannot-be-repeated.md)
- [A large old backup with a damaged manifest killed a standby](large-damaged-backup-kills-a-standby.md)
- [A member could go back to a release below its cluster](node-put-back-on-0.4.0-backs-up-a-rollback-wrongly.md)
- [An old backup's unreadable folder stopped a standby](old-folder-stops-a-standby.md)
- [One full disk of three refused every rollback](one-low-disk-refuses-every-rollback.md)
- [A moment at which a cluster really was empty could not be restored](really-empty-moment-is-refused.md)
- [The end of a restore deleted `holds/`, and with it a standby's access](restore-deletes-the-folder-of-holds.md)
- [A restore failed beside a stray collection](restore-fails-beside-a-stray-collection.md)
- [A restore from a mistyped endpoint never ended](restore-from-a-mistyped-endpoint-never-ends.md)
- [A restore never got past a key whose history took a minute to read](restore-never-gets-past-a-hot-key.md)
- [A restore of the newest state skipped a damaged newer backup](restore-of-the-newest-skips-a-damaged-newer-backup.md)
- [A restore waited for ever after a fold, beside an old unreadable manifest](restore-waits-after-a-fold-beside-an-unreadable-manifest.md)
- [A rollback counted a dead node's disk, and filled one that was needed](rollback-counts-a-dead-nodes-disk.md)
- [A rollback was refused beside an almost full disk](rollback-refused-beside-an-almost-full-disk.md)
- [A second `init --restore` kept the settings of the one that was cancelled](second-init-restore-keeps-the-first-ones-settings.md)
- [A second `init --restore` reset a setting that the operator had made](second-init-restore-resets-an-operators-setting.md)
- [A standby opened although another cluster had taken its collection over](standby-is-promoted-after-a-take-over.md)
- [A standby whose manifests took over 30 s to read never got past them](standby-never-reads-many-manifests.md)
- [A standby that ran as another user stopped its source's folding and pruning](standby-of-another-user-stops-pruning.md)
- [A restore started on known damage, and named no time](restore-starts-on-known-damage.md)
- [A slow standby brought back an expired key](slow-standby-brings-back-an-expired-key.md)
- [A standby gave up sound incrementals that lay before a bad one](standby-drops-sound-incrementals.md)
- [Loaded keys waited for a throttled export](loaded-keys-wait-for-a-throttled-export.md)
- [A restore from an idle cluster's backups lost its round, and failed](a-restore-loses-its-empty-round.md)
- [A restore failed under its hold, once its first round was folded and pruned](held-restore-fails-when-its-first-round-is-folded-and-pruned.md)
- [A standby that could still go back ran its source's tiers](an-unfinalized-standby-ran-inherited-tiers.md)
- [A client stayed with a standby that never opened](client-stays-with-a-standby-that-never-opened.md)
- [A former source lacked a fresh standby's guards](former-source-is-no-fresh-standby.md)
- [One damaged catalog or index kept an online restore from loading anything](damaged-index-stops-an-online-load.md)
- [`status` did not say that a cluster which was still loading had no backups](no-word-of-missing-backups-during-an-online-load.md)
- [A promotion after a committed switchover lost the last writes](promotion-after-a-switchover-loses-writes.md)
- [A rejoin chose a time at which a restore had already closed its keys](rejoin-reads-inside-a-fence-that-the-ledger-lacks.md)
- [A rejoin's file lacked deletes, and did not say so](dropped-file-hides-missing-deletes.md)
- [A rejoin's file lacked the rows of a load that was running at the fork](dropped-file-lacks-a-load-that-ran-at-the-fork.md)
- [A third standby brought back a key that its new source lacked](third-standby-brings-back-an-expired-key.md)
- **Open:** [A third standby is left behind once its source's last backups are gone](third-standby-is-left-behind.md)
- [`status` did not say that a cluster is a standby](status-hid-that-a-cluster-is-a-standby.md)
- [A leader that was replaced refuses for a restore that has ended](replaced-leader-refuses-for-a-restore-that-has-ended.md)
- [A change during a switchover's pause was confirmed and lost](change-during-a-switchover-is-lost.md)
- [A new claim could pass for an old one](claims-that-pass-for-old-ones.md)
- [A closed cluster collected the writes that its rejoin had to save](closed-cluster-collects-the-writes-that-it-must-save.md)
- [A closed cluster said that it was ready and healthy](closed-cluster-says-that-it-is-ready.md)
- [A closed cluster served its past](closed-cluster-serves-its-past.md)
- [A cluster closed as its own successor](cluster-closes-as-its-own-successor.md)
- [A switchover that was cut off left a gap that nothing named](cut-off-switchover-leaves-an-unnamed-gap.md)
- [Damage that nobody had read failed a standby's first load](damage-fails-a-standbys-first-load.md)
- [A drill revived a take-over that had never ended](drill-revives-an-old-take-over.md)
- [A fence in thousands of pieces killed a node at every start](fence-in-thousands-of-pieces-overflows-the-stack.md)
- [Finalizing closed a live cluster for a claim that it had ignored](finalizing-closes-for-an-old-claim.md)
- [A source with over 1,024 dead ranges never closed](half-dead-source-never-closes.md)
- [A late claim closed the source after the way back](late-claim-closes-the-source.md)
- [A new cluster restored an earlier state as the newest](new-cluster-restores-an-earlier-state.md)
- [A former source served on after a start, and without a metadata majority](only-the-metadata-leader-looks-for-a-successor.md)
- [Outages aged the backups of a copy, and of a successor](outages-age-the-backups-of-a-copy-or-successor.md)
- [`reopen` beside a switchover left two clusters open](reopen-beside-a-switchover.md)
- [`reopen` after a cut-off switchover served a revoked user](reopen-serves-a-revoked-user.md)
- [A switchover that was repeated at once gave up](repeated-switchover-gives-up-on-an-old-pause.md)
- [Any restore reset the settings that a promoted standby had inherited](restore-resets-inherited-settings.md)
- [A revocation reached neither a recovered cluster nor a former source](revocation-does-not-reach-other-clusters.md)
- [A standby that was behind a fork never followed the successor](standby-behind-the-fork-never-follows.md)
- [A switchover moved the service to a standby that could not back up](switchover-to-a-standby-that-cannot-back-up.md)
- [The way back revived a former source's old schedules](way-back-revives-old-schedules.md)
- [The way back undid a setting that was changed on the successor](way-back-undoes-a-later-setting.md)
- [Continuous backup scans the rows that an online restore loads](continuous-backup-scans-the-rows-of-an-online-restore.md) (open)
- [One unreadable file stops the load of an online restore](one-unreadable-file-stops-an-online-load.md) (open)
- [An online restore cannot end without its files](online-restore-cannot-end-without-its-files.md) (open)
- [An online restore does not go round a damaged manifest](online-restore-does-not-go-round-a-damaged-manifest.md) (open)
- [Readers starve an online restore's load on a small heap](readers-starve-an-online-load-on-a-small-heap.md) (open)
- [A restore downloads a moved range again and again](restore-downloads-a-moved-range-again-and-again.md) (open)
- [Restored keys are refused as of their own version](restored-keys-are-refused-as-of-their-own-version.md) (open)
- [Restores pass the check for room, and fill the disks](restores-pass-the-check-for-room-and-fill-disks.md) (open)
- [A scan never passes a damaged index in an online restore](scan-never-passes-a-damaged-index-in-an-online-restore.md) (open)
- [A slow link makes an online restore fetch pieces again and again](slow-link-makes-an-online-restore-fetch-pieces-again.md) (open)
- [A switchover fails if hot keys have many versions](switchover-fails-if-hot-keys-have-many-versions.md) (open)
- [A switchover of very many ranges pauses clients, and fails](switchover-of-very-many-ranges-pauses-and-fails.md) (open)
- [Writes of unloaded keys end as `UNKNOWN`](writes-of-unloaded-keys-end-as-unknown.md) (open)
- [A former source that was restored from its own backups took real writes](former-source-restored-from-its-own-backups-takes-writes.md)
- [A copy's or a successor's newest backups vanish unnoticed](lost-backups-of-a-copy-or-successor-go-unnoticed.md) (open)
- [A successor forgot the claim that it owed when its metadata leader changed](owed-claim-is-forgotten-at-a-restart.md)
- [A returning source serves for seconds after it has read its successor's claim](returning-source-serves-after-it-has-read-the-claim.md) (open)
- [A slow answer hid from a switchover that the clusters' times were apart](slow-answer-hides-the-clocks-from-a-switchover.md)
- [A successor that was restored to before the last way back got no clients, and stopped no source](successor-from-before-the-way-back-stops-no-source.md)

## Schedules and continuous backup

- **Open:** [A merged full keeps an incremental whose changes it holds](merged-full-keeps-an-incremental-that-it-holds.md)
- [A dropped schedule left its unfinished rounds](dropped-schedule-leaves-its-unfinished-rounds.md)
- [A schedule exported a pruned period again](schedule-exports-a-pruned-period-again.md)
- [A schedule built on a full that was noted as damaged](schedule-builds-on-a-full-noted-as-damaged.md)
- [A scheduled merge of a long chain killed every node](scheduled-merge-of-a-long-chain-kills-every-node.md)
- [A paused schedule pruned after a restart](paused-schedule-prunes-after-a-restart.md)
- [Continuous backup stalls after an import](continuous-backup-stalls-after-an-import.md)
- [Changing a schedule stalled its worker](changing-a-schedule-stalls-its-merge-worker.md)
- [Changing a schedule left a silent gap](changed-schedule-leaves-a-silent-gap.md)
- [After a slow comparison, `status` named no wrong key](slow-comparison-names-no-key.md)
- [Folded rounds piled up behind a worker](folded-rounds-pile-up-behind-a-worker.md)
- [A backup tried during an unmount broke the waiting schedule](backup-tried-while-unmounted-breaks-the-schedule.md)
- [A continuous backup went on over a damaged manifest](continuous-backup-goes-on-over-a-damaged-manifest.md)
- [A cron range that wrapped ran only on its first value](cron-range-over-the-years-end-runs-only-once.md)
- [Each lost answer doubled the next stall of rounds](each-lost-answer-doubles-the-stall-of-rounds.md)
- [Every round wrote one name twice, and was throttled](every-round-writes-one-name-twice.md)
- [One failed incremental let the schedule's history go](failed-incremental-lets-the-schedules-history-go.md)
- [`fingerprint URI` failed beside a continuous schedule](fingerprint-of-a-continuous-collection-fails.md)
- [A finished merge waited for its lost answer](a-finished-merge-waits-for-its-lost-answer.md)
- [A new schedule did not follow the backups that were there](new-schedule-does-not-follow-a-backup-by-hand.md)
- [No warning while a scheduled backup waited for its share](no-warning-while-a-scheduled-backup-waits-for-its-share.md)
- [One node without its share stopped every scheduled backup](one-unmounted-node-stops-scheduled-backups.md)
- [After a partial start with clocks gone back, rounds missed writes](partial-start-stamps-writes-below-the-rounds.md)
- [One slow clock unsettles the time as a timeline begins](one-slow-clock-unsettles-a-new-timeline.md)
- [Raising `history.max-hold` did not extend a schedule's hold](raised-max-hold-does-not-keep-a-schedules-history.md)
- [Rounds after a gap starved the incremental that was to mend it](rounds-after-a-gap-starve-the-incremental.md)
- [Every round waited for the same troubled node](rounds-wait-for-the-same-node-again.md)
- [A schedule built on a full that may lack keys](schedule-builds-on-a-full-that-may-lack-keys.md)
- [A scheduled full waited for ever for a manifest that could not be read](scheduled-full-waits-for-an-unreadable-manifest.md)
- [A skipped run was forgotten when the earlier one ended](skipped-run-is-forgotten-when-the-earlier-one-ends.md)
- [A backup that was stuck at its manifest held history until the disk was full](stuck-manifest-holds-history-until-the-disk-is-full.md)
- [The proof ignored its rate beside traffic](the-proof-ignores-its-rate-beside-traffic.md)
- [A warning about folding outlasted its cause](warning-about-folding-outlasts-its-cause.md)
- [The warning about a replica that differs left out a dropped schedule's rounds](warning-omits-a-dropped-schedule.md)
- [A hold stopped pruning, and the source did not say so](a-hold-stops-pruning-unannounced.md)
- [A schedule that never succeeded fired no alert](a-schedule-that-never-succeeds-fires-no-alert.md)
- [A yearly schedule hid that backups had stopped](a-yearly-schedule-hides-that-backups-stopped.md)
- [A tier kept only a damaged full, and deleted the sound ones](a-tier-keeps-only-a-damaged-full.md)
- [A new schedule claimed a backup that it could not follow](a-new-schedule-claims-a-backup-that-it-cannot-follow.md)
- [`backup copy --keep 6m` would have pruned a copy to six minutes](a-copy-is-pruned-to-six-minutes.md)
- [A schedule that came with a restore deleted backups that nothing replaced](inherited-schedule-prunes-what-the-successor-lacks.md)
- [A short outage of the store failed a scheduled drill](a-short-outage-fails-a-drill.md)
- [An abandoned drill went on restoring](an-abandoned-drill-goes-on.md)
- [A round that an incremental overtook lost its history](an-overtaken-round-loses-its-history.md)
- [A late full passed for the backup of a switchover's last write](late-full-hides-the-last-round.md)
- [The `free` scenario asked a schedule to be faster than `export.rate`](free-scenario-outruns-a-schedules-rate.md)
- [A drill began anew for a worker, and a slow one lost its moment](a-slow-drill-loses-its-moment.md)
- [Folded rounds waited for other work](folded-rounds-wait-for-other-work.md)
- **Open:** [A new continuous schedule takes a needless full](new-continuous-schedule-takes-a-needless-full.md)
- [`status` did not say why a late take-over borrowed no full](late-take-over-is-silent.md)
- [A take-over reports the borrowed full of an earlier one](take-over-reports-an-earlier-loan.md)
- [The way back deleted backups that the successor had spared](way-back-frees-the-backups-that-a-successor-spared.md)
- [A full that began after a switchover's last write passed for its backup](full-after-a-switchover-passes-for-its-last-backup.md)
- [A pause made a copy fetch all that it had pruned](a-pause-fetches-what-a-copy-had-pruned.md)
- [A paused schedule went on deleting](a-paused-schedule-goes-on-deleting.md)
- [`schedule list` showed `key-command:ID` until the collection had been read](schedule-list-shows-a-keys-place-for-its-id.md)
- [A merge that is cancelled early leaves its hold](merge-cancelled-early-leaves-its-hold.md) (open)
- [A schedule's fingerprint is dropped beside 31 other jobs](schedules-fingerprint-is-dropped-beside-31-jobs.md) (open)
- [Two cut links of the metadata leader stop all backups](two-cut-links-of-the-metadata-leader-stop-backups.md) (open)

## Backups and collections

- [A long backlog of a collection's log was never trimmed](long-backlog-of-the-log-is-never-trimmed.md)
- [Undoing an import from before an upgrade revived deleted keys](undone-import-of-070-revives-deleted-keys.md)
- **Open:** [A fingerprint of 0.7.0 cannot be compared once its chain is gone](old-fingerprint-cannot-be-compared-once-its-chain-is-gone.md)
- [A former key skipped the comparison of a merged full](former-key-skips-the-comparison-of-a-merged-full.md)
- [Verifying one backup erased another one's note of damage](verify-of-one-backup-erases-another-ones-damage-note.md)
- [An archived input was reported as a damaged merge](archived-input-is-reported-as-a-damaged-merge.md)
- [Pruning trusted a proof that can miss an error](pruning-trusts-a-proof-that-can-miss-an-error.md)
- [Pruning left a held backup to a damaged full](pruning-leaves-a-held-backup-to-a-damaged-full.md)
- [Pruning cut off a held backup that followed rounds](pruning-cuts-off-a-held-backup-that-followed-rounds.md)
- [A merge took an older moment than the newest](merge-takes-an-older-moment-than-the-newest.md)
- [A merge makes `backup verify` reject a sound backup of 0.7.0](merge-makes-verify-reject-a-sound-backup-of-0.7.0.md)
- [`--keep` deletes in favour of a full that is known to be damaged](keep-deletes-in-favour-of-a-full-known-to-be-damaged.md)
- [A frozen coordinator published a backup after its deletion](frozen-coordinator-publishes-a-deleted-backup.md)
- [Verifying skipped the backups beyond the log](verify-skips-the-backups-beyond-the-log.md)
- [A take-over hid the backups beyond the log](take-over-hides-the-backups-beyond-the-log.md)
- [A merge from a slow bucket never ended](merge-from-a-slow-bucket-never-ends.md)
- [A listing that only begins in order stalls backups](listing-that-begins-in-order-stalls-backups.md)
- [A listed moment was restored through a damaged full](listed-moment-restores-through-a-damaged-full.md)
- [A deletion cut off the backups beyond the log](delete-cuts-off-the-backups-beyond-the-log.md)
- [A store with unsorted listings restored an old state](store-that-lists-out-of-order-restores-an-old-state.md)
- [A second merge answered with the first one's full](second-merge-answers-with-the-first-ones-full.md)
- [What `backup verify` found damaged stayed listed as restorable](old-damaged-manifest-stays-listed-as-restorable.md)
- [A merged full forgets the cluster's splits](merged-full-forgets-the-clusters-splits.md)
- [A merge of a long chain ran out of memory](merge-of-a-long-chain-runs-out-of-memory.md)
- **Assumed away:** [A log that lost its end hid the newest backups](lost-end-of-the-log-hides-the-newest-backups.md)
- [A lifecycle rule that frees nothing ends the warning](lifecycle-rule-that-frees-nothing-ends-the-warning.md)
- [A legal hold on one backup stops all pruning](legal-hold-on-one-backup-stops-all-pruning.md)
- [`--keep` deleted the last sound full](keep-deletes-the-last-sound-merged-full.md)
- [A former owner's merge completed with the other cluster's data](former-owners-merge-completes-with-the-other-clusters-data.md)
- [One failed merge stopped later merges and all pruning](failed-merge-stops-later-merges-and-pruning.md)
- [`backup delete` trusted a wider incremental that it had not read](delete-trusts-an-unread-wider-incremental.md)
- [A copy that was made beside a backup restored an older state](copy-made-beside-a-backup-restores-an-older-state.md)
- [Hung backups of large values held up a healthy one](hung-backup-of-large-values-holds-up-a-healthy-one.md)
- **Open:** [With 1,020 nodes, four backups overloaded the metadata leader](several-backups-overload-the-metadata-leader.md)
- [An adoption on a flapping share hid every backup](adoption-on-a-flapping-share-hides-every-backup.md)
- [A backup or restore of a moment before a recovery was complete and empty](backup-as-of-before-a-recovery-is-empty.md)
- [`backup delete` hid a locked backup](backup-delete-hides-a-locked-backup.md)
- [A backup that was deleted as it published stayed listed](backup-deleted-as-it-publishes-stays-listed.md)
- [A backup that was read from a replica that differs was called complete](backup-from-a-replica-that-differs-is-complete.md)
- [A backup's job was complete, and the backup was never listed](backup-is-complete-but-never-listed.md)
- [A backup that had lost its folder waited for ever](backup-that-lost-its-folder-waits-for-ever.md)
- [A backup waited while one replica was down and another had a bad block](backup-waits-beside-a-damaged-and-a-dead-replica.md)
- [`backup delete` did not read back the full that was left](delete-does-not-read-back-the-full-that-is-left.md)
- [A deletion by root left a collection that its nodes could not write](deletion-by-root-blocks-backups.md)
- [An earlier coordinator dropped two guards from a backup's plan](earlier-coordinator-drops-a-plans-guards.md)
- [A folder that could not be synced or listed stopped backups, or a node](folder-that-cannot-be-synced-stops-backups.md)
- [A former owner completed one more backup](former-owner-completes-a-backup-after-take-over.md)
- [A former owner pruned after a take-over](former-owner-prunes-after-take-over.md)
- [A full by hand beside an unreadable manifest left a gap](full-by-hand-past-an-unreadable-manifest-leaves-a-gap.md)
- [An interrupted `backup delete` could not be repeated](interrupted-delete-cannot-be-repeated.md)
- [Backups stopped while the metadata leader alone could not reach the store](metadata-leader-without-the-store-stops-all-backups.md)
- [One cut link stopped all backup jobs](one-cut-link-stops-all-backups.md)
- [One old manifest that could not be read stopped listings, restores and incrementals](one-unreadable-old-manifest-stops-everything.md)
- [A second backup during an unmount failed the waiting one](second-backup-during-an-unmount-kills-the-waiting-one.md)
- [One stray folder in an expired backup stopped all pruning](stray-folder-stops-pruning.md)
- [A whole backup was deleted as data without a manifest](whole-backup-is-deleted-as-data-without-a-manifest.md)
- [A take-over overlooked an owner that was exporting slowly](take-over-overlooks-a-slow-export.md)
- [`history --from` left out what the other cluster had written](history-from-backups-skips-the-other-cluster.md)
- [`backup verify` without the key listed every round as a problem](verify-without-the-key-lists-every-round.md)
- [`backup copy --keep` deleted without an audit line](a-copy-by-hand-prunes-unlogged.md)
- [A copy listed a backup whose files its own pruning then deleted](a-copy-lists-what-its-pruning-deletes.md)
- [A new schedule pruned a former cluster's backups in the copy](a-copy-prunes-a-former-clusters-backups.md)
- [A copy that may not delete killed the metadata leader](a-copy-that-may-not-delete-kills-its-node.md)
- [A deletion overtook a new restore's hold](a-deletion-overtakes-a-new-hold.md)
- [A hold left out the lenders of its borrowed full](a-hold-leaves-out-the-lenders.md)
- [A lifecycle rule emptied a copy unannounced](a-lifecycle-rule-empties-a-copy.md)
- [A pinned incremental lost some of its moments](a-pinned-incremental-loses-moments.md)
- [A drill that was killed as it began left its folder](killed-drill-leaves-its-folder.md)
- [One unreadable file stopped a schedule's copy](one-unreadable-file-stops-a-copy.md)
- [A power cut left a drill's decrypted replicas](power-cut-leaves-a-drills-replicas.md)
- [A store that is away too long leaves a gap](store-away-too-long-leaves-a-gap.md)
- [A version that both readings omit may never be missed](version-that-both-readings-omit.md)
- [A damaged fingerprint in a copy is never mended](damaged-fingerprint-in-a-copy-is-never-mended.md) (open)
- [A drill fails on a scratch volume with `noexec`](drill-fails-on-a-volume-without-exec.md) (open)
- [A restart resets the lag of a copy that is stuck](restart-resets-the-lag-of-a-stuck-copy.md) (open)
- [An unreadable fingerprint or proof stops copies and lists](unreadable-fingerprint-or-proof-stops-copies-and-lists.md) (open)
- [Copying stopped while the copy's store failed deletes](copying-stops-while-deletes-fail.md)
- [Unanswered deletes add up until a copy prunes no more](unanswered-deletes-stop-a-copys-pruning.md) (open)

## Certificates and permissions

- [A cluster's first user waits at a node that misses the metadata leader](first-user-waits-at-a-node-that-misses-the-leader.md)
- [A named user's refused reverse scans made permitted calls fail with `TOOLARGE`](refused-reverse-scan-breaks-now.md)
- [A former metadata leader answers after a hidden pause](former-metadata-leader-answers-after-a-hidden-pause.md)
- [The audit log misses changes after a crash](audit-log-misses-changes-after-a-crash.md)
- [A node confirmed a revocation that it had not saved](revocation-is-confirmed-but-not-saved.md)
- [A connection without TLS was not in the audit log](connection-without-tls-is-not-audited.md)
- [The audit log named another prefix than the one used](audit-log-names-another-prefix.md)
- [Two errors showed a named user keys outside its rights](errors-show-a-named-user-other-keys.md)
- [A line that was cut short spoiled the next event of the audit log](cut-line-spoils-the-next-audit-event.md)
- [An expired certificate opened new connections](expired-certificate-connects-by-resuming-a-session.md)
- [With two authorities, `cert create` made pairs that nodes refused](renewal-with-two-authorities-makes-dead-certificates.md)
- [Withdrawn rights outlast the command](withdrawn-rights-outlast-the-command.md)
- [A former source gave revoked users their rights back](former-source-gives-rights-back.md)
- [`backup copy` made a copy that every user could read](copy-by-hand-is-readable-by-every-user.md)
- [A drill closed `holds/` to every other user](drill-closes-the-holds-to-the-nodes.md)
- [Revocations of certificates came undone](revocations-come-undone.md)

## The Redis protocol

- [A `MULTI` of `TTL`s on large values is refused](multi-of-ttls-on-large-values-is-refused.md)
- [`MSETNX` after a write in `MULTI` is refused](msetnx-after-a-write-in-multi-is-refused.md)
- [`PEXPIREAT ... LT` takes an equal deadline for an earlier one](expire-lt-takes-an-equal-deadline-for-an-earlier-one.md)
- [`EXPIRE ... LT` of far deadlines never committed across ranges](expire-lt-of-far-deadlines-never-commits-across-ranges.md)
- [The metrics missed most errors that Redis clients got](metrics-miss-the-errors-of-redis-clients.md)
- **Open:** [A node that had been frozen refused new Redis writes](thawed-node-refuses-new-redis-writes.md)
- [A closed connection's write landed when its frozen node came back](closed-connections-write-lands-after-a-freeze.md)
- [A pipelined write can start long after its connection was closed](closed-connections-write-starts-late.md)
- [A closed connection's commands overwrote newer writes](closed-connections-writes-overwrite-newer-ones.md)
- [An empty line after a stall made a later Redis write fail](empty-line-after-a-stall-refuses-a-later-write.md)
- [`EXISTS` of large values in `MULTI` was refused while one of its keys kept changing](exists-in-multi-is-starved.md)
- [`EXISTS` and `WATCH` were refused for the size of values that they do not return](exists-of-large-values-is-refused.md)
- [A graceful restart made ioredis repeat increments](graceful-stop-leaves-applied-commands-unanswered.md)
- [A half-closed pipeline lost its last replies](half-closed-pipeline-is-cut-short.md)
- [Inline commands on many connections killed a node](inline-commands-on-many-connections-kill-a-node.md)
- [A transaction of `COMMAND`s killed a node](queued-command-replies-fill-the-heap.md)
- [Some Redis libraries repeat increments, and run `EXEC` without its `WATCH`](redis-libraries-resend-after-a-reconnect.md)
- [After a refused `SELECT`, a library wrote into database 0](refused-select-lets-writes-into-database-0.md)
- [A feed made its connection's commands wait for the export throttle](feed-holds-up-its-connection.md)
- [Three cut transactions passed the guard](cut-transactions-that-passed-the-guard.md)
- [An `EXEC` that waited for its own node passed for a cut](a-held-exec-passes-for-a-cut.md)
- [The write metrics missed waits in the Redis gateway](metrics-miss-waits-in-the-redis-gateway.md)
- [After a refused `MULTI`, Lettuce's writes vanished and its reads gave null](a-refused-multi-leaves-its-connection-inside-it.md)
- [Abandoned watches of unchanged keys refused others' transactions](abandoned-watches-refuse-others-transactions.md)
- [A transaction was sent again after the guard had forgotten it](exec-is-sent-again-after-the-guard-has-forgotten-it.md)
- [With Valkey GLIDE, `EXEC` ran without its `WATCH`](exec-of-an-unlisted-library-runs-without-its-watch.md)
- [After a switchover, `EXEC` ran without its `WATCH`](exec-runs-without-its-watch-after-a-switchover.md)
- [Idle Lettuce connections that had run a batch killed the node](idle-connections-keep-their-last-batch.md)
- [The rest of a slow `MULTI` outlasted its refusal](the-rest-of-a-slow-multi-outlasts-its-refusal.md)
- [Asynchronous Lettuce dropped a `MULTI`, and its writes ran one by one](lettuce-drops-a-multi-and-sends-its-writes.md) (open)

## Watches and the order of reads

- [A leader that missed an upgrade's end reads alone](leader-that-missed-an-upgrades-end-reads-alone.md)
- [`EXEC` kept answering nil when its watched key had an old delete](exec-answers-nil-for-ever-after-an-old-delete.md)
- [After a refused `WATCH`, `EXEC` wrote unguarded](exec-runs-after-a-refused-watch.md)
- [Writes that keep failing starve a transaction that watches their key](failing-writes-starve-a-watch.md)
- [A client that had followed a restore could never update a key that was deleted before it moved](follower-can-never-update-a-deleted-key.md)
- [A client that had followed a restore could never update a restored key on `UnchangedSince`](follower-can-never-update-restored-keys.md)
- [A refused read of the future made a multi-get blind to a suspension](future-read-blinds-multi-get.md)
- [A get returned an older value than an earlier scan](get-goes-back-behind-a-scan.md)
- [Idle watches got everyone else's larger commands refused](idle-watches-refuse-every-other-clients-writes.md)
- [Many large multi-gets are refused during a failover](large-mgets-are-refused-in-a-failover.md)
- [Multi-gets that waited for one range killed a healthy node](mgets-waiting-for-a-range-fill-the-heap.md)
- [A multi-get brought back a deleted key](multi-get-brings-back-a-deleted-key.md)
- [One waiting multi-get made its node refuse reads of healthy ranges](one-waiting-mget-refuses-other-reads.md)
- [A scan at a timestamp from elsewhere still ended early after a restore](scan-at-a-given-timestamp-ends-early.md)
- [A scan of healthy ranges needed every range](scan-of-healthy-ranges-needs-every-range.md)
- [One writer with a short timeout stopped all reads of a range](short-timeout-writes-starve-reads.md)
- [A suspended client's multi-get was no snapshot](suspended-clients-multi-get-is-no-snapshot.md)
- [Two multi-gets disagreed on the order of two writes](two-multi-gets-disagree-on-the-order.md)
- [`UnchangedSince` failed although it held, and took a timestamp in the future](unchanged-since-is-judged-before-its-timestamp.md)
- [`EXEC` ran after a delete of its watched key had been collected](watch-misses-a-collected-delete.md)
- [`EXEC` ran although its watched key had been set and deleted](watch-misses-a-key-set-and-deleted.md)

## Retries, receipts and late writes

- [A guarded debit overtook its client's earlier write](guarded-debit-overtakes-an-earlier-write.md)
- [An `EXEC` was applied twice after a merge](exec-is-applied-twice-after-a-merge.md)
- [An applied write got `TOOLARGE` after a merge](applied-write-gets-toolarge-after-a-merge.md)
- [During an upgrade, a write that had to be refused took 20 s and ended as `UNKNOWN`](refused-write-ends-unknown-during-an-upgrade.md)
- **Open:** [A write that returned over 16 KiB got UNKNOWN in a failover](failover-gives-unknown-for-writes-that-return-values.md)
- [An abandoned put wrote the caller's next value](abandoned-put-writes-the-next-value.md)
- [The first write to a restarted node could not ride out a failover](first-write-to-a-restarted-node-expires-at-once.md)
- [Large receipts kept a range from being rebuilt](kept-replies-stop-a-range-from-healing.md)
- [A healthy cluster of one node refused a pipeline of conditional writes](lone-node-reordered-pipelined-writes.md)
- [After one refused increment, no node started again](one-failed-increment-and-no-node-starts-again.md)
- [A restart dropped a receipt, and one replica applied a retry twice](restart-drops-a-receipt-and-a-retry-applies-twice.md)
- [Reusing a key's array reordered later writes](reused-key-array-reorders-writes.md)
- [After `UNKNOWN`, a write landed after the read that should settle it, on a stalled leader](stalled-leader-hides-an-expired-write.md)
- [A write landed after the read that was to settle it](unknown-write-lands-after-the-read-that-settles-it.md)
- [A write could land after its Java client was closed](write-lands-after-its-client-was-closed.md)
- [A write landed after `UNKNOWN` once cluster time had fallen behind](write-lands-after-unknown-when-cluster-time-fell-behind.md)
- [A write still landed after `UNKNOWN` if its connection had been slow to open](write-lands-after-unknown-when-the-greeting-was-slow.md)
- [A write that returned too much was retried until its timeout after a failover](write-that-returns-too-much-hangs-in-a-failover.md)
- [The YCSB binding stored empty fields when an insert was retried](ycsb-retried-insert-stores-empty-fields.md)
- [A closed cluster's look-up passed for a receipt](closed-look-up-passes-for-a-receipt.md)

## Cluster time

- [A time comes again when a start ends an upgrade](time-comes-again-when-a-start-ends-an-upgrade.md)
- [A scan showed keys that had expired in an outage](scan-shows-keys-that-expired-in-an-outage.md)
- [A payment landed after `SF.NOW` had passed its deadline](payment-lands-after-now-has-passed-its-deadline.md)
- ["Now" waits for a range that full disks have stopped](now-waits-for-a-range-that-full-disks-have-stopped.md)
- [`SF.NOW` ran ahead behind a slow link](now-runs-ahead-on-a-slow-link.md)
- [A get waited for a leader that had no time](get-waits-for-a-leader-that-has-no-time.md)
- [A feed skipped writes after a power cut with slow clocks](feed-skips-writes-after-a-power-cut-with-slow-clocks.md)
- [A feed showed a write before its time](feed-shows-a-write-before-its-time.md)
- [An age counted from before an outage, and a rollback went too far](age-counts-from-before-an-outage-and-rolls-back-too-far.md)
- **Open:** [A reboot beside absent nodes slows writes, and `status` gave no way out](reboot-beside-absent-nodes-slows-writes.md)
- [A passing jump stuck while the node that ran throughout was cut off](cut-off-node-lets-a-clock-jump-stick.md)
- [With half of the nodes dead, a power cut left cluster time behind](half-dead-roster-sets-time-back.md)
- [A node that failed as cluster time was being started left a lag behind](node-that-fails-as-time-starts-leaves-a-lag.md)
- [One restart beside two dead nodes stopped all writes](one-restart-beside-two-dead-nodes-stops-all-writes.md)
- [One slow clock of three set cluster time back](one-slow-clock-sets-cluster-time-back.md)
- [Two nodes that ended a holdover at once started it again](two-nodes-outlive-a-timeline-at-once.md)
- [Two wrong clocks of five moved cluster time](two-wrong-clocks-of-five-move-cluster-time.md)
- [A long outage lost restore points](long-outage-loses-restore-points.md)
- [Wrong clocks ended holds in a collection](wrong-clocks-end-holds.md)
- [A retention that was raised before the upgrade hid outages](a-retention-raised-before-the-upgrade-hid-outages.md)
- [An outage of under a minute was believed at once](short-outage-is-believed.md)
- [Cluster time lagged beside a node that knows no probation](time-lags-beside-an-old-node.md)
- [A compaction's past runs filled the heap](past-runs-fill-the-heap.md)
- [The `free` scenario's operator never ended a probation](free-scenario-never-ends-a-probation.md)
- [Known limits that were looked at again for 0.8.1](limits-of-time-history-and-security.md)
- [Machines that rebooted believed clocks which others knew to be wrong](reboot-beside-a-cut-off-node-believes-a-jump.md) (open)
- [After fast clocks were set right, a time of day showed and restored an earlier state](time-of-day-after-clocks-are-set-back-shows-an-earlier-state.md)
- [Reads of the past are refused for an outage that never was](reads-of-the-past-are-refused-for-no-outage.md) (open)

## Old disks and reboots

- [A restart makes an old disk go while its ranges still need it](restart-sets-a-needed-old-disk-aside.md)
- [A candidate that had forgotten `node lost` was never elected](candidate-that-forgot-node-lost-is-never-elected.md)
- [One start without UTF-8 made every node set sound data aside](data-set-aside-when-its-real-path-is-not-ascii.md)
- [A kill seconds after a rebooted node was whole stopped ranges](kill-long-after-a-reboot-stops-ranges.md)
- [An old disk from a cluster's one-node days served, and lost writes](old-disk-from-one-node-days-serves-and-loses-writes.md)
- [An old disk that was noticed late stopped ranges that `status` had called whole](old-disk-noticed-late-stops-its-ranges.md)
- [`status` named a node that was put back by its successor's id](put-back-node-is-named-by-its-successors-id.md)
- [A range that was split off just after a reboot needed all its nodes](range-split-off-after-a-reboot-needs-all-its-nodes.md)
- [A restarted node waited for voters that had been replaced](restarted-node-waits-for-replaced-voters.md)
- [A returning zone was shut out while another was down](returning-zone-is-shut-out-while-another-is-down.md)
- [Set-aside data blocked the rebuild on a disk that was over half full](set-aside-data-blocks-the-rebuild.md)
- [`status` advised `node lost` for the peer that had exposed an old disk](status-offered-to-give-up-an-accuser.md)
- [A restart puts a rebooted node's settled replicas in doubt again](restart-puts-settled-replicas-in-doubt-again.md)

## Identity, names and joining

- [Each job read the manifests of rounds that had piled up](jobs-read-the-manifests-of-replaced-rounds.md)
- [A voter that was taken for replaced was not followed to a new address](replaced-voter-is-not-followed-to-a-new-address.md)
- [A replaced node of an earlier release was readmitted, and crashed](replaced-node-of-an-earlier-release-is-readmitted.md)
- [A removed node of 0.6.0 never stopped](removed-node-of-0.6.0-never-stops.md)
- [`node remove` stopped healthy nodes for good](node-remove-stops-healthy-nodes-for-good.md)
- [`local start` failed after a `node remove`](local-start-fails-after-node-remove.md)
- [Racing `init`s got each other's answers](racing-inits-get-each-others-answers.md)
- [A forgotten node held the upgrade back unseen](a-forgotten-node-holds-the-upgrade-back-unseen.md)
- [Clients went round in circles after a node took another's address](clients-loop-on-a-reused-address.md)
- [A running copy of a node's directory blocked failover](cloned-node-blocks-failover.md)
- [A corrected `--dir` left the metadata group without a leader](corrected-directory-leaves-no-metadata-leader.md)
- [A crash during `init` blocked every later `init`](crash-during-init-blocks-every-later-init.md)
- [A dead node held back an upgrade, and nothing said so](dead-node-holds-back-an-upgrade-unseen.md)
- [Dead nodes' names blocked connections between live ones](dead-nodes-names-block-connections-to-live-nodes.md)
- [A drain of a node that held nothing yet left every range short](drain-of-an-empty-successor-leaves-ranges-short.md)
- [A former member joined any cluster that called it](former-member-joins-any-cluster-that-calls.md)
- [Applications that had every place kept out joining nodes and operators](full-places-keep-out-joining-nodes-and-operators.md)
- [Machines from an image of a started node all became node 1](image-with-a-started-node-forms-three-node-ones.md)
- [`init` formed a second cluster at a living one's addresses](init-forms-a-second-cluster-beside-a-healthy-one.md)
- [The log was lost under a locale with other digits](log-is-lost-under-a-locale-with-other-digits.md)
- [One bit in a node's identity made the others set their data aside](one-bit-in-identity-file-wipes-the-other-nodes.md)
- [One bit in the list of peers crashed a node at every start](one-bit-in-peers-file-gives-a-crash-loop.md)
- [One name in `--join` formed three clusters](one-join-name-forms-three-clusters.md)
- [Nodes with a right `--join` list never found their cluster](replaced-join-nodes-never-join.md)
- [A replaced machine took its address from its successor](replaced-machine-evicts-its-successor.md)

## Damaged and full disks

- **Open:** [Growing a damaged lone node stopped its range](growing-a-damaged-lone-node-stops-its-range.md)
- [A full disk stayed full for minutes after the runbook's deletes](full-disk-stays-full-long-after-deletes.md)
- [Held values filled a small disk](held-values-fill-a-small-disk.md)
- [Pipelined EXPIREs filled every disk for good](pipelined-expires-fill-every-disk-for-good.md)
- [A nearly full disk ended a schedule's hold before its history was saved](full-disk-ends-a-schedules-hold.md)
- [A page in memory hid the damage at which a replica had stopped](page-in-memory-hides-damage.md)
- **Open:** [Damage in the log cost the whole node at once](damaged-logs-cost-whole-nodes.md)
- **Open:** [One write of a damaged key stops a range of one replica](one-write-stops-a-lone-range.md)
- [A split beside a stalled replica left its right half without a majority](split-beside-a-stalled-replica.md)
- **Open:** [A stalled replica's log grows without a limit of its own](stalled-replica-fills-the-disk.md)
- [The comparison of replicas could report a false difference](audit-can-report-a-false-mismatch.md)
- [A blocked log left a metadata leader that did nothing](blocked-log-output-leaves-a-dead-metadata-leader.md)
- [Beside one cut link, a bad block on the leaseholder stopped its range](cut-link-keeps-the-lease-on-a-damaged-replica.md)
- [The runbook for a damaged majority stopped ranges that were being served](damage-runbook-stops-rebuilt-ranges.md)
- [A read of a bad block handed the lease to a full disk](damaged-leader-hands-its-range-to-a-full-disk.md)
- [A damaged leader never made way for a draining node, so its range was never mended](damaged-leader-keeps-its-lease-beside-a-draining-node.md)
- [A damaged node discarded its data beside a useless replica](damaged-node-rebuilt-beside-a-dead-one.md)
- [Every replica of a range is taken out of service](every-replica-of-a-range-is-said-to-differ.md)
- [A leader that nothing can check is copied](uncompared-leader-is-copied.md)
- [Damage in flushed log still cost a node at once, in two ways](flushed-log-damage-still-stops-the-cluster.md)
- [A full disk could not be cleared while the log had one entry](full-disk-cannot-be-cleared-with-one-log-entry.md)
- [With two full followers, one gave up a sound replica](full-follower-gives-up-a-replica-beside-another.md)
- [A follower that had filled its disk never recovered](full-follower-never-recovers-after-deletes.md)
- [A node with a hung disk, or that nobody could call, counted as whole](hung-disk-counts-as-whole-for-ever.md)
- [A damaged replica of an idle range was never mended](lease-returns-to-a-damaged-replica.md)
- [A cluster's only node was told to discard its data](lone-node-told-to-discard-its-data.md)
- [A lost log was taken for a new one](lost-log-is-taken-for-a-new-one.md)
- **Open:** [The log's newest entry was sought through every delete marker](newest-log-entry-is-sought-through-every-delete-marker.md)
- [Old damage in the log was taken to explain new damage](old-log-damage-explained-new-damage.md)
- [A proxy's password was logged](proxy-password-is-logged.md)
- [`/readyz` stayed ready on a node whose disk hung](readyz-stays-ready-on-a-hung-disk.md)
- [Sound disks were taken for copies after a peer's absence](sound-disks-taken-for-copies-after-an-absence.md)
- [RocksDB's list of tables: a torn write was damage, and damage a torn write](torn-manifest-sets-a-sound-store-aside.md)
- [Two bad blocks in different ranges stopped the whole cluster](two-bad-blocks-stop-the-whole-cluster.md)
- [Damage across an idle log's last two batches passed for a torn write](wiped-end-of-an-idle-log.md)
- [A range was called whole just as its dispute ended](range-is-called-whole-as-its-dispute-ends.md)
- [A flipped bit in a filter or an index hid a key](flipped-bit-in-a-filter-hides-a-key.md) (open)
- [A power cut in a flush could cost a node its data](torn-manifest-costs-a-node-its-data.md)
- [Writes that waited for room on a disk ended as `UNKNOWN`](writes-that-wait-for-room-end-as-unknown.md)
- [A mended log still costs the node](mended-log-still-costs-the-node.md) (open)

## Placement and bad links

- [A spread ended with a node short of leases](spread-ends-with-a-node-short-of-leases.md)
- [One cut link keeps a dead node's replica from being rebuilt](cut-link-holds-up-a-repair.md)
- **Open:** [A frozen zone gave long stalls, and refusals at the healthy nodes](frozen-zone-stalls-and-refuses-at-healthy-nodes.md)
- **Open:** [A node that loses only large packets keeps its leases](node-that-loses-large-packets.md)
- [One cut link gave errors to the clients of two nodes](one-cut-link-fails-two-nodes-clients.md)
- **Open:** [A replica behind a slow link keeps its range from merging](slow-replica-keeps-its-range-from-merging.md)
- [A short stop put two replicas in one zone](a-short-stop-puts-two-replicas-in-one-zone.md)
- [With a factor of five on three nodes, a replaced id stayed a voter](dead-voters-kept-under-factor-five.md)
- [`node drain` counted dead nodes as left, and hung](drain-counts-dead-nodes.md)
- [A client kept asking a node that was cut off](java-client-keeps-asking-a-cut-off-node.md)
- [At a low transfer rate no copy of large values ended](low-transfer-rate-never-finishes-a-copy.md)
- [A lower factor dropped live replicas, and kept the node that was down](lowering-the-factor-drops-live-replicas.md)
- [`node remove` gave up a node that a range needed](node-remove-gives-up-a-node-that-is-needed.md)
- [One cut link during a merge left a range frozen](one-cut-link-leaves-a-merging-range-frozen.md)
- [Raising the factor during a merge left a range short](raising-the-factor-during-a-merge-leaves-a-range-short.md)
- [A large reply never arrived over a slow link](slow-link-never-gets-a-large-reply.md)
- [Receipts filled the heap, and again at every start](splitting-after-a-load-stops-the-cluster.md)
- [A metadata leader that had been frozen called the cluster whole on old news](woken-metadata-leader-calls-the-cluster-whole.md)
- [A lease could not be moved to a far node](lease-cannot-move-to-a-far-node.md)
- [A removed replica stayed if it was still applying when it was told](removed-replica-misses-its-notice.md)
- [The audit could rebuild the one replica that had an online restore's rows](audit-outvotes-the-replica-with-online-rows.md)
- [A drain reported no replicas while some were on their way](drain-misses-replicas-on-their-way.md)
- [The fault test expected a warning that no client was left to raise](unreachable-node-outlived-its-only-witness.md)
- [A node that came back empty was ready without its replicas](empty-successor-is-ready-without-its-replicas.md)
- [Mounting two volumes again stopped healthy ranges](stand-ins-take-the-majority-of-healthy-ranges.md)
- [`upgrade status` offered a way back that cut the node off](way-back-is-offered-to-a-cluster-that-skipped-a-release.md)
- [A dead node's leases go to the survivor with the lower id](dead-nodes-leases-go-to-the-lower-id.md) (open)
- [A far zone takes leases once it has a second node](far-zone-takes-leases-once-it-has-two-nodes.md) (open)
- [A leader that receives no large packets keeps its leases](leader-that-receives-no-large-packets-keeps-its-leases.md) (open)
- [Leases stay outside the lead zone after a graceful restart](leases-stay-outside-the-lead-zone-after-a-graceful-restart.md) (open)
- [Nodes that give their leases away get no rebuilt replicas](nodes-that-give-leases-away-get-no-rebuilt-replicas.md) (open)
- [A range does not split behind a merge that waits for a far zone](range-does-not-split-behind-a-waiting-merge.md) (open)

## Memory, connections and overload

- [Stuck transactions shut the lines of healthy keys](stuck-transactions-shut-the-lines-of-healthy-keys.md)
- [A client's own transactions were refused though they could end in time](a-clients-own-transactions-are-refused-too-soon.md)
- [EXPIREs of tiny values held up other writes](small-expires-hold-up-other-writes.md)
- [Wide `MSET`s at once time out](wide-msets-at-once-time-out.md)
- [Transactions with one long key killed every node for good](transactions-with-one-long-key-kill-every-node-for-good.md)
- [`SCAN` with a long pattern stalls other clients' writes](scan-with-a-pattern-stalls-other-clients-writes.md)
- [A large transaction was told to retry for ever](large-transaction-is-told-to-retry-for-ever.md)
- [Contended `MSET`s get `OVERLOADED`, and so do other writes](contended-msets-get-overloaded.md)
- [Writes behind a client's own transactions timed out in an overload](writes-behind-a-clients-transactions-time-out.md)
- **Open:** [A flood of huge `MSET`s stalls small writes](large-msets-stall-small-writes.md)
- [Expiring large values across ranges killed every node](expiring-large-values-across-ranges-kills-every-node.md)
- [The largest reply was refused for its own size](largest-reply-is-refused-for-its-own-size.md)
- **Open:** [After a kill of all nodes, errors went on when they served again](errors-go-on-after-all-nodes-are-back.md)
- [Collecting the history of one large key killed its replicas](collecting-a-large-value-kills-its-replicas.md)
- [Idle connections used up the open files, and stopped nodes](connections-use-up-open-files-and-kill-nodes.md)
- [Copying a range with large values killed its sender](copying-large-values-kills-the-senders.md)
- [With a short timeout, a failover gave `OVERLOADED`](failover-is-taken-for-overload-under-a-short-timeout.md)
- [A backlog for one range stalls a client's writes to others](hot-large-key-stalls-writes-of-other-ranges.md)
- [Idle sockets without a certificate failed the health checks](idle-sockets-fail-the-health-checks.md)
- [In a flood, a request had its connection reset and got no answer for 20 s](no-answer-for-20-s-after-a-connection-reset.md)
- [Pipelined deletes of large values stalled a healthy range](pipelined-deletes-of-large-values-stall-a-range.md)
- [Waiting writes kept out the outcome that they waited for](waiting-writes-keep-out-the-outcome-that-they-wait-for.md)
- [An overloaded source could not be paused](overloaded-source-cannot-be-paused.md)
- [Transactions turn each other away on full nodes](transactions-turn-each-other-away.md)
- [Chosen keys made each write search the whole memtable](chosen-keys-crowd-the-memtable.md)
- [Long lines in the Java client cost the square of their length](long-lines-in-the-java-client-cost-their-square.md)
- [Clients without routes swamp the metadata leader](cold-clients-swamp-the-metadata-leader.md) (open)
- [A fee makes a busy account's transfers go one at a time](fee-makes-a-busy-accounts-transfers-go-one-at-a-time.md) (open)
- [An overloaded fee range commits nothing](overloaded-fee-range-commits-nothing.md) (open)
- [A relay breaks again and again under large replies](relay-breaks-under-large-replies.md) (open)

## Range repair

- [A repair revived deleted keys beneath a cancelled load](repair-revives-deleted-keys-beneath-a-cancelled-load.md)
- [A repair does not list a finished transaction that it cuts](repair-does-not-list-a-finished-transaction-that-it-cuts.md)
- [A returning node deleted the last copy of a lost range's keys](returning-node-deletes-the-last-copy.md)
- [A retry after a repair and a merge was applied twice](retry-after-a-repair-and-a-merge-applies-twice.md)
- [A repair of a last node's damaged keys never ended while clients retried them](second-repair-never-ends-under-retries.md)
- [The listing offered moments that build on lost writes](list-offers-moments-with-lost-writes.md)
- [A standby kept the lost writes of a backup that was deleted before a repair](standby-keeps-writes-of-a-backup-deleted-before-a-repair.md)
- [A second repair brings back lost writes](second-repair-brings-back-writes-noted-as-lost.md)
- [A repair sticks to files that a restore does not need](repair-sticks-to-files-that-a-restore-does-not-need.md)
- [A repair sticks to a damaged backup](repair-sticks-to-a-damaged-backup.md)
- [A repair refuses a read-only collection](repair-refuses-a-read-only-collection.md)
- [A repair deletes complete rounds that the log lacks](repair-deletes-complete-rounds-beyond-the-log.md)
- [A repair beside a rollback stops backups](repair-beside-a-rollback-stops-backups.md)
- [Merged fulls ignored the notes of lost writes](merged-fulls-ignore-lost-writes.md)
- [A merged full in a repair's window blocked all restores](merged-full-in-a-repairs-window-blocks-all-restores.md)
- [A cursor of 0.7.0 goes on over lost writes](cursor-of-0.7.0-goes-on-over-lost-writes.md)
- [A restore whose cancel was lost ran on after a repair](restore-whose-cancel-was-lost-runs-on-after-a-repair.md)
- [A repair locked its named admin out halfway](repair-locks-its-named-admin-out-halfway.md)
- [A repair beside a node of 0.7.0 suspended nobody](repair-beside-an-old-node-suspends-nobody.md)
- [A last node's bad block outlasts every repair](last-node-with-a-bad-block-is-never-repaired.md)
- [An incremental across a repair's window left lost writes in a standby](incremental-across-a-window-leaves-lost-writes-in-a-standby.md)
- [A repair did not list transactions that it rolled back](transaction-rolled-back-in-a-healthy-range-is-not-listed.md)
- [A survivor with a bad block stalls the repair](survivor-with-a-bad-block-stalls-the-repair.md)
- [A standby kept the writes that a repair had lost](standby-keeps-lost-writes-after-a-repair.md)
- [A slow wall clock ends a repair's window early](slow-wall-clock-ends-the-window-of-loss-early.md)
- [The repair of a standby is always refused](repair-of-a-standby-is-always-refused.md)
- [A repair gives a revoked user its rights back](repair-gives-a-revoked-user-its-rights-back.md)
- [A repair reported a plain failure after it had shut nodes out](repair-fails-plainly-after-its-ban.md)
- [A repair did not name an import that it cut](repair-does-not-name-an-import-that-it-cuts.md)
- [A new schedule followed a backup with lost writes](new-schedule-follows-a-backup-with-lost-writes.md)
- [A new schedule failed every incremental after a repair](new-schedule-after-a-repair-fails-every-incremental.md)
- [A full with history hid a sound backup after a repair](full-with-history-hides-a-sound-backup-after-a-repair.md)
- [A feed showed a cancelled rollback after a repair](feed-shows-a-cancelled-rollback-after-a-repair.md)
- [A feed that resumed from `resolved` was not told of lost writes](feed-resumed-from-resolved-is-not-told-of-lost-writes.md)
- [A feed on nodes that were cut off skipped writes after a repair](feed-on-cut-off-nodes-skips-writes-after-a-repair.md)
- [A cancelled rollback ran after a repair](cancelled-rollback-runs-after-a-repair.md)
- [Backups restored half an import after a repair](backups-restore-half-an-import-after-a-repair.md)
- [`EXEC` committed, and a scan went on, across a repair](reads-and-watches-cross-a-repair.md)
- [A repair waited for cluster time for ever, on nodes without leases](repair-waits-for-company.md)
- [`EXEC` committed across a repair that was run a second time](repeated-repair-makes-no-branch.md)
- [`status` offered a repair that can lose writes, where `node lost` was enough](status-offers-a-repair-before-node-lost.md)
- [During an online restore, a repair's plan promised writes that the repair then dropped](repair-plan-trusts-an-unfilled-survivor.md)
- [The checker expected history that a repair had given up](checker-expects-history-that-a-repair-gave-up.md)
- [A repair opened ranges of a closed cluster](repair-opens-a-closed-cluster.md)
- [After a repair, a source that had come back was taken for erased](repair-takes-a-returned-source-for-erased.md)
- [After a repair, an erased source could be reopened](repair-forgets-that-a-standby-was-erased.md)
- [A copy erased the old replica before it had the new one](copy-erases-the-last-replica.md)
- [`node remove` could remove the node with the last copy of a range](node-remove-ignores-remnants.md)
- [A repaired successor forgot that it had taken its source's place](repair-forgets-a-birth.md)
- [A repair gave up a sound survivor after a full](repair-gives-up-a-survivor-after-a-full.md)
- [A repair left an online restore's keys out, and the job completed](repair-leaves-restored-keys-out.md)
- [A repair revived a finished online restore, or forgot a running one](repair-misjudges-an-online-restore.md)
- [A repair opened a standby that nobody had promoted](repair-opens-a-standby.md)
- [A repair used backups from before the cluster's last promotion](repair-uses-backups-from-before-a-promotion.md)
- [Slow clocks hid a repair from a standby](slow-clocks-hide-a-repair-from-a-standby.md)
- [A standby whose metadata was set back never opened](standby-never-opens-after-a-repair.md)
- [`backup verify` named no gap for a repair's window](verify-names-no-gap-for-a-repair.md)
- [A repair brought back deleted counters](repair-brings-back-a-deleted-counter.md)
- [A repair dropped the rows of a load that ran across a full](repair-drops-a-load-across-a-full.md)

## Change feeds and breaks in history

- [Retries of a damaged key stop a feed](retries-of-a-damaged-key-stop-a-feed.md)
- [A feed that waited withheld `resolved`](waiting-feed-withholds-resolved.md)
- [A transaction whose anchor was down stopped the feeds of other keys](lost-anchor-stops-the-feeds-of-other-keys.md)
- [A long restore or import gave feeds `TOOOLD`](long-load-gives-feeds-tooold.md)
- [A copy by `SF.SCAN` and a feed keeps expired keys](redis-scan-and-feed-copy-keeps-expired-keys.md)
- [`restore --into` from another cluster stopped this one's feeds and scans](own-feed-stops-at-a-restore-from-another-cluster.md)
- [Busy feeds starved backups](busy-feeds-starve-backups.md)
- [A prefix that was restored from another cluster takes that cluster's timestamps](restored-prefix-takes-former-timestamps.md)
- [A spare that had been restored in a drill took the former cluster's timestamps](failover-to-a-drilled-spare-takes-former-timestamps.md)
- [Thirty-two restores stop a feed](thirty-two-restores-stop-a-feed.md)
- [A scan that was resumed after a failover ended early](scan-resumed-after-a-failover-ends-early.md)
- [A moment before the cluster existed was restored as empty](moment-before-the-cluster-existed-restores-empty.md)
- [`history` showed a cancelled import's rows](history-shows-a-cancelled-imports-rows.md)
- [A feed starves beside a throttled backup](feed-starves-beside-a-throttled-backup.md)
- [A promoted standby took the former cluster's `resolved`](feed-resumed-after-a-failover-is-not-refused.md)
- [A feed's `resolved` lay in the middle of an import](feed-resolves-in-the-middle-of-an-import.md)
- [A feed went on across a restore of the cluster](feed-goes-on-across-a-restore-of-the-cluster.md)
- [A feed from the middle of an import missed rows](feed-from-the-middle-of-an-import-misses-rows.md)
- [A feed's consumer never learns of new nodes](feed-consumer-never-learns-of-new-nodes.md)
- [A cancelled rollback left versions that no feed showed](cancelled-rollback-changes-versions-that-no-feed-shows.md)
- [A former cluster's timestamp passed for this cluster's](timestamp-of-another-history-passes.md)
- [A feed went on from a cursor that lost nodes had given after the repair](feed-goes-on-from-a-lost-nodes-cursor.md)
- [The `free` scenario asked a feed to be faster than `export.rate`](free-scenario-outruns-a-feeds-rate.md)
- [A kept page of a feed was served after its right was withdrawn](kept-feed-page-outlasts-its-right.md)
- [Interrupted feed calls fill the room for replies](interrupted-feed-calls-fill-the-room-for-replies.md) (open)
- [A quiet feed holds up another on its connection](quiet-feed-holds-up-another-on-its-connection.md) (open)

## Imports

- [Many imports stopped all incrementals](many-imports-stop-incrementals.md)
- **Open:** [After many imports a range could never get a new replica](many-imports-keep-a-range-from-being-copied.md)
- [A second CSV header behind a byte order mark swapped the columns](second-csv-header-behind-a-byte-order-mark-swaps-columns.md)
- [A second CSV header in another order swapped keys and values](second-csv-header-in-another-order-swaps-columns.md)
- [Plain text in JSON lines was imported as other bytes](plain-text-json-is-imported-as-other-bytes.md)
- [An import from a cut pipe stored a cut balance](import-of-a-cut-pipe-stores-a-cut-balance.md)
- [An import loads some rows twice](import-loads-rows-twice.md)
- [An import of hex text filled the disk](import-fills-the-disk.md)
- [A CSV row with a field too many was cut](csv-row-with-too-many-fields-is-cut-silently.md)
- [A CSV row with too few fields was imported](csv-row-with-too-few-fields-is-imported.md)
- [A line break in a CSV heading shifted the columns](csv-header-with-a-line-break-imports-wrong-rows.md)
- [A comma in a CSV heading cost values a space](csv-comma-in-a-column-name-changes-values.md)
- [An import dropped the rows above a late header](import-drops-the-rows-above-a-late-header.md)
- [`import --run` completed without the last rows](import-drops-what-a-commands-children-print-late.md)
- [`import --rows` took a file that was cut in its last row](import-takes-a-counted-file-that-is-cut-in-its-last-row.md)
- [`import --run` misses a failure whose status bash drops](import-misses-a-failure-whose-status-bash-drops.md) (open)

## Operators' commands

- [A refused `MULTI` runs its commands one by one](refused-multi-runs-its-commands.md)
- [A rollback ran after its command had failed](rollback-runs-after-its-command-failed.md)
- [An old `user set` gave withdrawn rights back](old-user-set-comes-back-after-a-pause.md)
- [An old `schedule pause` came back and stopped the backups](old-schedule-pause-comes-back-and-stops-backups.md)
- [An old `config set` came back and erased history](old-config-set-comes-back-and-erases-history.md)
- [An interrupted command began late](interrupted-command-begins-late.md)
- [A dropped schedule came back and deleted backups](dropped-schedule-comes-back-and-deletes-backups.md)
- [Commands stay with a node that cannot answer them](commands-stay-with-a-node-that-cannot-answer.md) (open)
- [`upgrade hold` is lost with one node's disk](upgrade-hold-is-lost-with-one-disk.md) (open)
- [A Redis connection that was reset could start commands for one more turn](reset-connection-starts-commands-for-one-more-turn.md)

## Replay at a start

- [Shelving receipts repeated a long anchor, and killed nodes](shelved-receipts-repeat-a-long-anchor-and-kill-nodes.md)
- [A write was stamped below an earlier one after a split](write-is-stamped-below-an-earlier-one-after-a-split.md)
- [A write during a replay was stamped below confirmed ones](write-during-replay-is-stamped-below-confirmed-ones.md)
- [A split, a merge and a kill deleted every copy of two ranges](split-merge-and-kill-deletes-two-ranges.md)
- [An old disk outvoted a node that was replaying a split](old-disk-outvotes-a-node-that-is-replaying-a-split.md)
- [A merge that was replayed after an outage applied writes twice](merge-replayed-after-an-outage-applies-writes-twice.md)

## Other

- [A power cut brings an upgrade's refusals back](power-cut-brings-an-upgrades-refusals-back.md)
- [A standby went back to an old full](standby-goes-back-to-an-old-full.md)
- [A slow start let a large jump in](staggered-start-lets-a-large-jump-in.md)
- [Probes for large packets make live nodes seem down](probes-make-live-nodes-seem-down.md)
- [A `run` that kept losing stalled its client's other callers](losing-run-stalls-its-clients-other-callers.md)
- [A leader waits for a voter that it cannot promote](leader-waits-for-a-voter-that-it-cannot-promote.md)
- [An incremental by hand built on noted damage](incremental-by-hand-builds-on-noted-damage.md)
- **Assumed away:** [A value that changed in a memtable was served](value-that-changes-in-a-memtable-is-served.md)
- [The time after a promotion was lost, and nothing said so](time-after-a-promotion-is-lost-unnamed.md)
- [A starved node with few peers kept its leases beside a dead one](starved-node-beside-a-dead-one-keeps-its-leases.md)
- [A standby never tried an older full](standby-never-tries-an-older-full.md)
- [One silent voter slowed the proof of a merged full](silent-voter-slows-the-proof.md)
- [Restored ranges waited for a throttled copy](restored-ranges-wait-for-a-throttled-copy.md)
- **Open:** [A reboot beside a dead node waits for an operator](reboot-beside-a-dead-node-waits-for-an-operator.md)
- [A pipelined `GET` misses its own write when rights change](pipelined-get-misses-its-own-write-when-rights-change.md)
- [One incremental that was noted as damaged stopped all folding](one-noted-incremental-stops-all-folding.md)
- [A graceful restart made node-redis run `EXEC` without its `WATCH`](node-redis-runs-exec-without-its-watch-at-a-restart.md)
- [The manual said that a timestamp always works](manual-says-a-timestamp-always-works.md)
- **Open:** [A long line for a key times out](long-line-for-a-key-times-out.md)
- [A late step of a split took effect](late-step-of-a-split-takes-effect.md)
- [A late report of a moved lease raises an alarm](late-report-of-a-moved-lease-raises-an-alarm.md)
- [A failed restore left its splits](failed-restore-leaves-its-splits.md)
- [The audit log said `failed` of a command that may have run](expired-permit-is-logged-as-failed.md)
- [An import whose command died kept its span closed for good](dead-import-keeps-its-span-closed.md)
- [A time that a confined user was told came again after a power cut](confined-users-now-comes-again.md)
- **Open:** [Callers of `run` starved](callers-of-run-starve.md)
- [A lone node that lost only `synced-to` had no way back to its data](lone-node-has-no-way-back-after-its-note-is-damaged.md)
- [An upgrade's first start was cut short, and the next set sound data aside](first-start-of-an-upgrade-cut-short-sets-data-aside.md)
- [Guarded debits of low balances get `OVERLOADED`](guarded-debits-get-overloaded.md)
- **Assumed away:** [A value that changed in a leader's memory was served](value-changed-in-memory-is-served.md)
- [`TTL` says zero for a key that was renewed](ttl-says-zero-for-a-key-that-was-renewed.md)
- [A time that only the metadata group had logged came again](time-proved-by-the-metadata-group-comes-again.md)
- [Steps of the manual mislead](steps-of-the-manual-mislead.md)
- [A standby sticks to a damaged full](standby-sticks-to-a-damaged-full.md)
- [Withdrawn rights outlast a suspension](rights-outlast-a-suspension.md)
- [A prepare that was sent again got `TOOLARGE`](resent-prepare-gets-toolarge.md)
- [A replica that waited for room could not leave](replica-that-waits-for-room-cannot-leave.md)
- [Redis clients were told to retry a timestamp that can never be read](redis-invites-retries-of-an-unreadable-timestamp.md)
- [Plain leftovers no longer go by themselves](plain-leftovers-no-longer-go-by-themselves.md)
- [Clients and nodes of 0.6.0 keep their wrong answers](old-release-keeps-its-wrong-answers.md)
- [Connections outlast the authority that opened them](old-authoritys-connections-go-on.md)
- [A newborn replica is erased for a copy that it does not need](newborn-replica-is-erased-for-a-needless-copy.md)
- [A pause that no clock counts lets a lease run on](hidden-pause-lets-a-lease-run-on.md)
- [A full with history was listed as unproven just after an upgrade](full-after-an-upgrade-is-unproven.md)
- [One failed part of a merge ended the other parts' hold](failed-part-ends-the-other-parts-hold.md)
- [A decision without parts was never forgotten](decision-without-parts-is-never-forgotten.md)
- [A node that is cut off keeps withdrawn rights](cut-off-node-keeps-withdrawn-rights.md)
- [Contended keys got other clients' writes refused](contended-keys-refuse-other-clients-writes.md)
- [Wall clocks that were ahead at a start were believed for good](clocks-that-are-ahead-at-a-start-are-believed.md)
- [`changes --cursor` blamed an import that had ended](changes-blames-an-import-that-has-ended.md)
- [A restart ended the doubt about an old disk's unborn range](restart-ends-the-doubt-about-an-unborn-range.md)
- [`run` never returned after `close`](run-never-returns-after-close.md)
- [`run` never commits a write at the edge of its scan](run-never-commits-a-write-at-the-edge-of-its-scan.md)
- [A named user's `now()` depends on one node](named-users-now-depends-on-one-node.md)
- [`history` hangs during an upgrade](history-hangs-during-an-upgrade.md)
- [The console misleads about some jobs and dead nodes](console-misleads-about-jobs-and-dead-nodes.md)
- [The command line of 0.6.0 could not list jobs after an import or a merge](old-command-line-cannot-list-jobs.md)
- [A repair brought back the rows of a cancelled restore](repair-brings-back-a-cancelled-restore.md)
- [A change feed went on over the writes that a repair had lost](feed-goes-on-over-lost-writes.md)
- [A CSV file with U+FFFF was refused as not UTF-8](csv-with-a-noncharacter-is-refused.md)
- [A node that woke made a healthy peer give its leases away](waking-node-passes-for-a-cut-link.md)
- [Damage under a lost reply stopped the node](damage-under-a-lost-reply-stops-the-node.md)
- [One stall of the metadata leader froze the cluster's metrics](one-stall-freezes-the-metrics.md)
- [A new metadata leader called unheard ranges unavailable](unheard-ranges-are-called-unavailable.md)
- [A copy that its sender had given up held up repairs for 30 s](abandoned-copy-holds-up-repairs.md)
- [The metrics charged every write ten seconds for its arrival](arrival-stage-shows-ten-seconds.md)
- [A copy and its original both voted behind one name](copy-and-original-both-vote-behind-one-name.md)
- [`fetchAllRoutes` never completed if its client was closed](fetch-of-all-routes-outlives-its-client.md)
- [Small traps in the Java client's interface](java-client-small-traps.md)
- [A lease that crossed the news of a stop was kept](lease-that-crosses-a-stop-is-kept.md)
- [A node that had skipped 0.6.0 was ready, though no peer could talk to it](node-that-skipped-a-release-is-ready.md)
- [`put KEY -hello` exited with 0 and wrote nothing](put-of-a-dash-h-value-exits-0-unwritten.md)
- [One seed sometimes gave another run](same-seed-gives-another-run.md)
- [Copies of a split's left half erased the last keys of its right half](copy-of-a-left-half-erases-the-right-half.md)
- [A repair erased the log of a healthy range's voter](repair-erases-the-log-of-a-healthy-ranges-voter.md)
- [A repair cut a survivor's tail after 16 MiB of versions](repair-cuts-a-tail-of-large-versions.md)
- [A node whose old address passed to a peer was taken for lost](node-whose-address-a-peer-took-counts-as-lost.md)
- [An original that no peer reached kept replacing cluster time](unreachable-original-keeps-replacing-cluster-time.md)
- [A copy of a disk and its original each kept their own cluster time](a-copy-and-its-original-keep-two-times.md)
- [`status` hid why the metadata group had no leader](status-hides-why-the-metadata-group-waits.md)
- [A removal just after a split cost the right half a replica](removal-just-after-a-split-costs-the-right-half-a-replica.md)
- [A restore's fence hid a transaction's results](a-fence-hides-a-transactions-results.md)
- [An outage of the store logged a stack trace every three seconds](an-outage-logs-a-stack-trace-every-three-seconds.md)
- [A repair undid a restore that had completed](repair-undoes-a-revived-restore.md)
- [A repair cut a completed restore, and did not name it](repair-cuts-a-restore-silently.md)
- [A refounded metadata group lost track of restores](refounded-group-loses-track-of-restores.md)
- [A second repair forgot the first one's window](second-repair-forgets-the-first-window.md)
- [An interrupted repair left a backup's rows in a survivor](abandoned-repair-leaves-rows.md)
- [A checkpoint that the store would not read stopped everything](unreadable-checkpoint-stops-everything.md)
- [Backups were built on an old manifest that had gone bad](backups-built-on-an-old-bad-manifest.md)
- [One full disk cost an incremental its history](one-full-disk-costs-an-incremental-its-history.md)
- [A feed is told to finish an upgrade that is finished](feed-is-refused-as-if-not-upgraded.md)
- [A repair does not name an import that it cuts, if its survivors missed all of it](repair-does-not-name-a-forgotten-import.md)
- [A repair waits for ever after a further loss](repair-stalls-after-a-further-loss.md)
- [A round that an operator deleted leaves a gap](deleted-round-leaves-a-gap.md)
- [A fresh `WATCH` fails after an outage](fresh-watch-fails-after-an-outage.md)
- [A backup of 0.7.0 restored the time before its cluster as empty](backup-of-0.7.0-restores-the-time-before-its-cluster.md)
- [A crash just after the log was mended cost the node its data](crash-after-mending-the-log-costs-the-node.md)
- [A cut-off node answered NOPERM to a new user](cut-off-node-answers-noperm-to-a-new-user.md)
- [A feed resolved a future time](feed-resolves-a-future-time.md)
- **Open:** [Mass deletes fill the disk](mass-deletes-fill-the-disk.md)
- [An MSETNX inside MULTI escaped NOPERM](msetnx-in-multi-escapes-noperm.md)
- [A repair took history that a later full contradicts](repair-takes-history-that-a-later-full-contradicts.md)
- [A restore lost its pins](restore-loses-its-pins.md)
- [A rollback was refused beside an unrelated dead node](rollback-is-refused-beside-an-unrelated-dead-node.md)
- [A leader waits for a voter that it has removed](leader-waits-for-a-voter-that-it-has-removed.md)
- [Windows line ends cut the options in the environment file](windows-line-ends-cut-the-nodes-options.md)
- [A part of two ranges overflowed a range loop's stack](a-part-of-two-ranges-overflows-the-stack.md)
- [A deposed leader refused a load, or called it done](deposed-leader-answers-loads.md)
- [Two tests rested on when a load ended](two-tests-rested-on-when-a-load-ended.md)
- [Four of the simulator's checks were wrong](four-checks-wrong-in-free-seeds.md)
- [The newest state needs `--cluster` after 24 failovers](newest-state-needs-a-cluster-after-24-failovers.md) (open)
- [A test of the console counted too few sampled reads](console-test-counts-too-few-sampled-reads.md)
- [On a quiet cluster, over a minute of rounds can vanish unnoticed](more-than-a-minute-of-quiet-rounds-vanishes-unnoticed.md) (open)
- [With redis-py's health checks, `EXEC` ran without its `WATCH`](redis-py-loses-its-watch-in-a-health-check.md)
- [A node that returned made cluster time jump, and freed locks early](returning-node-cuts-lifetimes-short.md)
- [Sound collections were said to have lost their newest backups](sound-collections-are-taken-for-lost.md)

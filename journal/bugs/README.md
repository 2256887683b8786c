# Bugs

Each file has one bug: how it was found, its cause, and its fix. The open ones are the README's [known issues](../../README.md#known-issues).

<!-- scripts/generate_journal_index.py writes the rest of this page. -->

- [abandon-replaces-migrated-task](abandon-replaces-migrated-task.md): Abandoning the rounds of a restored ledger replaced the task
- [abandoned-reshape-wedges-trainer](abandoned-reshape-wedges-trainer.md): A reshape that never had a sum stopped the trainer at the next one
- [abort-discards-sum-for-unreadable-batch-file](abort-discards-sum-for-unreadable-batch-file.md): `onesum abort` discarded a finished sum whose commitments were unreadable
- [abort-follows-one-read-error](abort-follows-one-read-error.md): After `abort`, one read error aborted a readable round
- [abort-remedy-names-no-task](abort-remedy-names-no-task.md): The remedy for lost checkpoints named no task
- [aborted-round-stalls-deterministic-fleet](aborted-round-stalls-deterministic-fleet.md): One aborted round stalled a fleet with deterministic training
- [aborted-rounds-expire-commitments](aborted-rounds-expire-commitments.md): Open: a hostile aggregator can expire a round's commitments by aborting 20 rounds
- [absent-replica-blocks-recover](absent-replica-blocks-recover.md): The absent replica's disk blocked a recovery
- [accepted-reshape-stops-service](accepted-reshape-stops-service.md): An accepted reshape stopped the service
- [accepted-task-waits-for-shrunk-task](accepted-task-waits-for-shrunk-task.md): After two reshapes, a created task had no memory
- [adam-drops-rare-word](adam-drops-rare-word.md): FedAdam withheld a rare word's change that exceeded the rounding error
- [adam-freezes-dense-tensor](adam-freezes-dense-tensor.md): FedAdam never moved a dense tensor whose change was near the rounding error
- [adam-moves-float16-rows](adam-moves-float16-rows.md): FedAdam moved the untouched rows of a float16 model
- [adam-moves-rows-with-small-updates](adam-moves-rows-with-small-updates.md): FedAdam moved untouched rows if the updates were small
- [adam-moves-untyped-words](adam-moves-untyped-words.md): FedAdam moved the rows of words that no device had typed
- [adam-withholds-dense-change](adam-withholds-dense-change.md): FedAdam withheld a dense change of twice the rounding error
- [adaptive-clip-norm-collapses](adaptive-clip-norm-collapses.md): Adaptive clipping drove the clip norm to zero
- [adaptive-norm-jumps-after-upgrade](adaptive-norm-jumps-after-upgrade.md): The changelog's reshape for adaptive clipping multiplied the noise
- [add-store-overwrites-live-store](add-store-overwrites-live-store.md): `add-store` replaced a live store in the ledger
- [added-aggregator-deletes-retained-results](added-aggregator-deletes-retained-results.md): An added aggregator deleted retained results
- [added-aggregator-extends-round](added-aggregator-extends-round.md): An added aggregator doubled an underfilled round
- [added-aggregator-ignores-s3](added-aggregator-ignores-s3.md): An added aggregator signed receipts on other stores
- [aggregator-activates-retired-binary](aggregator-activates-retired-binary.md): An aggregator could make the replicas run a retired binary
- [aggregator-with-credential-adds-offset](aggregator-with-credential-adds-offset.md): A hostile aggregator with one credential adds an offset that verifies (fixed later)
- [announced-deadline-is-early](announced-deadline-is-early.md): `remaining_ms` stayed half a second short, and uploads started after it
- [announced-deadline-moves-earlier](announced-deadline-moves-earlier.md): A round closed before an announced deadline
- [app-upgrade-loses-padded-upload](app-upgrade-loses-padded-upload.md): An upgraded app could not read its stored upload
- [archive-enlargement-stops-aggregators](archive-enlargement-stops-aggregators.md): The advice of `repair` stopped every aggregator
- [archive-growth-loses-schema](archive-growth-loses-schema.md): After `configure --archive`, empty stores answered for the one with the data
- [audit-believes-expiry](audit-believes-expiry.md): One unsigned `result_expired` made `audit` skip a round
- [audit-cannot-add-commitments](audit-cannot-add-commitments.md): An audit could not add the members' commitments
- [audit-skips-published-epoch](audit-skips-published-epoch.md): `audit` counted a published epoch as aborted
- [backup-after-recovery-expires-results](backup-after-recovery-expires-results.md): A backup between `recover` and the start expired retained results
- [backup-before-budget-spends-without-limit](backup-before-budget-spends-without-limit.md): A backup from before the budget spent without limit
- [backup-keeps-stale-store-changes](backup-keeps-stale-store-changes.md): A backup's stale store changes stopped a healthy task
- [backup-merges-forked-retention](backup-merges-forked-retention.md): `backup` kept the retention boundary of a forked epoch
- [backup-misses-lost-commitments](backup-misses-lost-commitments.md): `backup` said nothing of a round without its commitments
- [backup-numbers-directories-by-index](backup-numbers-directories-by-index.md): `restore` refused its own backup after the list of directories was edited
- [backup-of-lost-ledger-hides-certificates](backup-of-lost-ledger-hides-certificates.md): A backup of a lost ledger hid backed-up certificates
- [backup-omits-model-of-slow-store](backup-omits-model-of-slow-store.md): `backup` omitted a model that only a slow store had
- [backup-overwrites-lost-revocations](backup-overwrites-lost-revocations.md): `backup` dropped a revocation once the counts were equal
- [backup-overwrites-migrated-revocations](backup-overwrites-migrated-revocations.md): The first backup after a migration dropped revocations
- [backup-reports-expired-rounds-as-lost](backup-reports-expired-rounds-as-lost.md): After `migrate`, `backup` reported expired rounds as lost
- [backup-reports-expiring-round-as-lost](backup-reports-expiring-round-as-lost.md): `backup` reported a round that expired during its copy as lost
- [backup-skips-expired-results](backup-skips-expired-results.md): `backup` did not verify the results of which it had the only copy
- [balancer-keeps-failing-aggregator](balancer-keeps-failing-aggregator.md): An idle task made the load balancer keep devices on a failing aggregator
- [big-endian-bfloat16-is-misread](big-endian-bfloat16-is-misread.md): Python misread a big-endian bfloat16 array
- [bit-flip-aborts-round](bit-flip-aborts-round.md): A bit that flipped after a validation aborted the round
- [bucket-blocks-host-commands](bucket-blocks-host-commands.md): With a bucket, no separate host could move
- [budget-option-resets-dishonest-share](budget-option-resets-dishonest-share.md): `--privacy-budget` weakened the stored budget
- [budget-refuses-last-round](budget-refuses-last-round.md): A budget for N rounds admitted N - 1
- [bulk-revoke-stops-intake](bulk-revoke-stops-intake.md): A long `revoke` stopped all intake
- [bundle-lacks-policy-after-recovery](bundle-lacks-policy-after-recovery.md): After a recovery, a bundle called an authentic receipt "not authentic"
- [bundle-path-deletes-directory](bundle-path-deletes-directory.md): A path through a missing directory deleted other files
- [bundle-replacement](bundle-replacement.md): `result` could delete the old bundle or the working directory
- [busy-cache-serves-stale-check-in](busy-cache-serves-stale-check-in.md): A newly started cache still served a stale check-in
- [busy-task-holds-another-under-its-floor](busy-task-holds-another-under-its-floor.md): A busy task held another task at 998 members
- [cache-as-url-stops-audit-at-lost-round](cache-as-url-stops-audit-at-lost-round.md): With a cache as `--url`, a lost round's outcome still stopped an audit
- [cache-blocks-fallback](cache-blocks-fallback.md): An unready origin behind a cache stopped check-ins and results
- [cache-fallback-misses-round](cache-fallback-misses-round.md): With a cache's origin down, devices missed short rounds
- [cache-serves-stale-check-in](cache-serves-stale-check-in.md): With a silent origin, the sample cache offered a round that had ended
- [cache-serves-stale-pending](cache-serves-stale-pending.md): The sample cache called an outcome pending for a minute
- [cache-turns-expiry-into-failed-audit](cache-turns-expiry-into-failed-audit.md): An audit through a cache reported an expired result as withheld commitments
- [cached-lost-outcome-fails-audit](cached-lost-outcome-fails-audit.md): A cached outcome of a lost round stopped audits and a phone's checks
- [cached-outcome-wedges-trainer](cached-outcome-wedges-trainer.md): A cached outcome of a lost round stopped the trainer at every start
- [cached-pending-hangs-audit](cached-pending-hangs-audit.md): A cache's false `outcome_pending` hung an audit
- [cached-pending-outcome-fails-audit](cached-pending-outcome-fails-audit.md): An audit through a cache failed just after its commitments had expired
- [catch-up-spreads-forged-mark](catch-up-spreads-forged-mark.md): One lying replica aborted rounds once another host rebooted
- [certificate-directory-exposes-authority](certificate-directory-exposes-authority.md): A certificate's directory gave an aggregator the authority's keys
- [certificate-outside-node-is-not-reloaded](certificate-outside-node-is-not-reloaded.md): A certificate outside the node's directory was never reloaded
- [chain-cap-halts-log](chain-cap-halts-log.md): The roster change that filled the chain halted every task
- [check-in-hides-retired-issuer](check-in-hides-retired-issuer.md): A device that only checked in never learned that its issuer was retired
- [check-in-overwrites-device-file](check-in-overwrites-device-file.md): `check-in --model` replaced the device file
- [check-in-plans-with-later-spec](check-in-plans-with-later-spec.md): A pending reshape made devices with a reservation miss their round
- [check-in-wait-ends-after-short-outage](check-in-wait-ends-after-short-outage.md): `check-in --wait --model` failed in a short outage at the download
- [clients-take-all-descriptors](clients-take-all-descriptors.md): Clients took the descriptors of an aggregator's own calls
- [clipping-erases-update](clipping-erases-update.md): Clipping turned a very large update into zeros
- [close-before-ratchet](close-before-ratchet.md): Eight early closes stopped a task for good
- [close-cuts-planned-duration](close-cuts-planned-duration.md): `close` still moved later deadlines if the trainer planned long rounds
- [close-keeps-mistyped-duration](close-keeps-mistyped-duration.md): A round's mistyped duration passed to every later round
- [close-shortens-planned-round](close-shortens-planned-round.md): `onesum close` moved later deadlines earlier if the trainer set durations
- [colluding-members-reveal-update](colluding-members-reveal-update.md): Colluding members, or a model of its own, reveal a device's update (open)
- [command-skips-exiting-etcd-member](command-skips-exiting-etcd-member.md): A command did not start an etcd member that was still exiting
- [commands-ignore-directory-token](commands-ignore-directory-token.md): `backup` and `remove-store` trusted a missing mount
- [commands-succeed-on-etcd-copy](commands-succeed-on-etcd-copy.md): `close`, `abort`, `repair` and `backup` succeed on a recent file copy of etcd (fixed later)
- [commands-succeed-on-unadopted-ledger](commands-succeed-on-unadopted-ledger.md): `close`, `abort` and `repair` succeeded on a ledger that was not the task's
- [commands-succeed-without-replicas](commands-succeed-without-replicas.md): `close`, `abort` and `repair` succeed on an unadopted ledger while no replica answers (fixed later)
- [concurrent-backup-drops-revocation](concurrent-backup-drops-revocation.md): The slower of two backups removed the other's revocation
- [configure-ignores-reshape-of-default](configure-ignores-reshape-of-default.md): `configure` ignored a reshape of `default`
- [confinement-permits-metadata-changes](confinement-permits-metadata-changes.md): A confined node could change the metadata of files that it may only read
- [confirm-ignores-ledger-version](confirm-ignores-ledger-version.md): `onesum confirm` ran on an unmigrated deployment
- [confirm-leaves-replica-unconfirmed](confirm-leaves-replica-unconfirmed.md): After `onesum confirm`, one replica down kept most tasks from starting
- [confirmation-ignores-receipt](confirmation-ignores-receipt.md): Devices with lost receipts confirmed a reverted disk
- [connection-limit-collapses-intake](connection-limit-collapses-intake.md): At the limit of connections, reconnections kept intake low
- [copied-etcd-aborts-live-round](copied-etcd-aborts-live-round.md): An aggregator on a file copy of etcd aborted the live round
- [copied-store-displaces-original](copied-store-displaces-original.md): A copy of a store's files displaced the original
- [copy-after-recovery](copy-after-recovery.md): A copy from just after a recovery published rounds again
- [copy-displaces-added-store](copy-displaces-added-store.md): A copy displaced an added store
- [cpu-metric-has-whole-seconds](cpu-metric-has-whole-seconds.md): `simulate` could report no server CPU time for a running deployment
- [current-client-fails-on-earlier-aggregator](current-client-fails-on-earlier-aggregator.md): A client could not upload to an earlier aggregator of the same release
- [cut-leader-blocks-repair](cut-leader-blocks-repair.md): Nobody repaired a store that only the leader could not reach
- [cut-off-aggregator-serves-old-catalogue](cut-off-aggregator-serves-old-catalogue.md): An aggregator without a ledger served its old catalogue
- [damaged-blob-blocks-store-removal](damaged-blob-blocks-store-removal.md): One damaged blob kept `remove-store --accept-lost-results` from finishing
- [damaged-old-record-fails-backups](damaged-old-record-fails-backups.md): One damaged, superseded task record failed every backup and restore
- [dead-cache-costs-submit-its-round](dead-cache-costs-submit-its-round.md): A dead cache made `onesum submit` miss its round
- [dead-nameserver-fails-commands](dead-nameserver-fails-commands.md): A silent first nameserver still failed the operator's commands
- [dead-nameserver-stops-service](dead-nameserver-stops-service.md): One silent nameserver stopped the service
- [dead-url-stops-trainer-at-lost-round](dead-url-stops-trainer-at-lost-round.md): With a cache among its URLs, one dead URL stops a trainer at a lost round (open)
- [decode-sum-inflates-standard-errors](decode-sum-inflates-standard-errors.md): `decode_sum` inflated standard errors
- [decoding-ignores-model-clip-norm](decoding-ignores-model-clip-norm.md): Decoding without the model gave a scaled mean
- [default-precision-moves-untouched-weights](default-precision-moves-untouched-weights.md): The guide's defaults moved weights that no device had changed
- [default-task-binds-no-model](default-task-binds-no-model.md): A task without a schema bound no model by default
- [default-task-wraps-sum](default-task-wraps-sum.md): Accepted uploads wrapped the default task's sum
- [deferred-client-gives-up-early](deferred-client-gives-up-early.md): A Python client from an outage gave up a named round after 15 s
- [delegate-raises-norm-bound](delegate-raises-norm-bound.md): A delegate could raise the first task's norm bound without limit
- [device-ignores-policy-after-recovery](device-ignores-policy-after-recovery.md): After a recovery from a backup, devices never fetched the new policy
- [device-snapshot-repeats-update](device-snapshot-repeats-update.md): A device on a snapshot sends one update into two rounds (open)
- [different-absence-claims-confirm-each-other](different-absence-claims-confirm-each-other.md): Claims of a loss confirmed a false claim of expiry
- [different-tensors-count-as-repeated](different-tensors-count-as-repeated.md): Two tensors that swapped their values counted as one update
- [directory-requests-restart](directory-requests-restart.md): A directory named `.restart` restarted its node
- [documents-disagree](documents-disagree.md): The documents contradicted each other and the code
- [down-store-stalls-trainer-after-recovery](down-store-stalls-trainer-after-recovery.md): After a recovery with one store down, the trainer never started the new epoch
- [drain-restarts-slow-upload](drain-restarts-slow-upload.md): A drain closed the listener at once
- [draining-node-attracts-nginx-requests](draining-node-attracts-nginx-requests.md): Behind nginx, the drain of one aggregator stopped every device
- [drill-adopts-during-outage](drill-adopts-during-outage.md): A drill on the live replicas takes over during an outage (fixed later)
- [drill-deletes-live-checkpoints](drill-deletes-live-checkpoints.md): A restore drill deleted the live task's checkpoints
- [drill-history-replaces-production-tasks](drill-history-replaces-production-tasks.md): A delegate's change on a test copy replaced the original's tasks
- [drill-ledger-erases-live-ratchet](drill-ledger-erases-live-ratchet.md): An aggregator on a drill's ledger erased the live ratchet
- [drill-on-mounted-directories](drill-on-mounted-directories.md): A drill with the live directories mounted deleted their checkpoints
- [drill-reaches-added-store](drill-reaches-added-store.md): A backup gave a drill the live task's added stores
- [drill-still-erases-live-ratchet](drill-still-erases-live-ratchet.md): A recovered file copy of etcd erased the live ratchet
- [drill-store-halts-live-task](drill-store-halts-live-task.md): One aggregator with a drill's store URL halted the live task
- [drill-supersedes-starting-aggregators](drill-supersedes-starting-aggregators.md): A drill took the task from aggregators that were still starting
- [drill-takes-over-task](drill-takes-over-task.md): A restore drill stopped the live task
- [dropout-never-frees-phone-change](dropout-never-frees-phone-change.md): A phone that dropped out of an aborted round never sent its change again
- [dropped-task-check-denies-published-round](dropped-task-check-denies-published-round.md): `check` called a dropped task's published round aborted
- [earlier-backup-hides-lost-revocation](earlier-backup-hides-lost-revocation.md): A backup from before a recovery hid the loss of a later revocation
- [earlier-build-runs-after-migrate](earlier-build-runs-after-migrate.md): Aggregators of commit 650c5a4 ran on a migrated ledger
- [earlier-epoch-snapshot-outranks-marks](earlier-epoch-snapshot-outranks-marks.md): A snapshot from before a recovery superseded the marks
- [earlier-schema-is-refused](earlier-schema-is-refused.md): A schema of the first build of 0.3.0 no longer opened
- [early-backup-omits-certificates](early-backup-omits-certificates.md): A backup after `activate` omitted certificates, and succeeded
- [early-close-strands-devices](early-close-strands-devices.md): An early close stranded the devices of later rounds
- [edited-directories-never-start](edited-directories-never-start.md): With directory stores, a list without the removed one never started
- [edited-list-drops-live-store](edited-list-drops-live-store.md): An empty store in an edited list got a removed id
- [eight-closed-rounds-block-confirmation](eight-closed-rounds-block-confirmation.md): After eight closed rounds, no device could confirm a reboot
- [emptied-stores-are-renumbered](emptied-stores-are-renumbered.md): Emptied stores in an edited list were renumbered
- [empty-replica-on-same-host](empty-replica-on-same-host.md): A replica that lost its disk on its own host needed all three peers
- [empty-revoke-blocks-restore](empty-revoke-blocks-restore.md): A `revoke` without ids counted as a lost command
- [empty-store-displaces-archive](empty-store-displaces-archive.md): An empty store became the archive, and every result was called lost
- [enclave-near-cap](enclave-near-cap.md): Large batches and a long chain aborted the enclave process
- [enclave-rollback-installs-new-binary](enclave-rollback-installs-new-binary.md): The rollback of an enclave upgrade installed the new binary
- [ended-first-task-blocks-repair](ended-first-task-blocks-repair.md): After the first task's end, a joined replica was repairing for good
- [ended-task-forgets-expiry](ended-task-forgets-expiry.md): An ended task reported its expired results as lost
- [ended-task-keeps-its-name](ended-task-keeps-its-name.md): The name of an ended task was refused for some seconds
- [ended-task-read-starves-intake](ended-task-read-starves-intake.md): One read of an ended evaluation task left the running tasks one staging slot
- [ended-task-restore-fails-audit](ended-task-restore-fails-audit.md): After a restore, audits of an ended task's last rounds in the backup fail (open)
- [ended-tasks-evict-each-other](ended-tasks-evict-each-other.md): Readers of two ended tasks stopped each other's runtimes
- [enlarged-archive-blocks-restore](enlarged-archive-blocks-restore.md): An enlarged archive blocked the restore
- [enrolment-client-ignores-policy](enrolment-client-ignores-policy.md): Enrolment accepted a retired authority and a revoked certificate
- [error-without-problem-document](error-without-problem-document.md): Four replies broke the HTTP API's rules
- [etcd-certificate-has-every-role](etcd-certificate-has-every-role.md): An etcd member's certificate opened replicas and stores
- [etcd-copy-from-before-upgrade-aborts-round](etcd-copy-from-before-upgrade-aborts-round.md): A file copy of etcd from before the upgrade aborted the live round
- [etcd-member-missed-restore](etcd-member-missed-restore.md): An etcd member that missed a restore served its old data
- [etcd-rejects-secondary-addresses](etcd-rejects-secondary-addresses.md): Hosts with a secondary address never started
- [evaluation-task-refuses-model](evaluation-task-refuses-model.md): An evaluation task could not take a model of 2,000,000 floats
- [expired-round-hides-saved-update](expired-round-hides-saved-update.md): A saved update got the verdict of an unsaved one after its round expired
- [extended-round-keeps-quota](extended-round-keeps-quota.md): A round that a fault extended granted no reservations
- [failed-backup-hides-missing-rounds](failed-backup-hides-missing-rounds.md): After a failed backup, `restore` reported rounds that the backup did not hold
- [failed-disk-keeps-checkpoint-listed](failed-disk-keeps-checkpoint-listed.md): A checkpoint on a failed disk counted as a copy
- [failed-migration-blocks-return-to-0-5](failed-migration-blocks-return-to-0-5.md): A failed migration left replicas that release 0.5.0 could not start
- [failed-store-directory-blocks-start](failed-store-directory-blocks-start.md): No aggregator started while one store's mount had failed
- [failed-take-over-removes-live-store](failed-take-over-removes-live-store.md): A failed take-over removed the live store for good
- [failed-take-over-still-stops-intake](failed-take-over-still-stops-intake.md): A failed take-over still took the aggregators off their stores
- [failed-take-over-stops-intake](failed-take-over-stops-intake.md): A failed take-over made every aggregator unready
- [failed-write-publishes-unrecorded-model](failed-write-publishes-unrecorded-model.md): After a failed write, a trainer published a model that its lineage lacked
- [failed-write-returns-stale-model](failed-write-returns-stale-model.md): After a failed write, a trainer counted a sum that its model lacked
- [false-check-in-stops-phone-for-good](false-check-in-stops-phone-for-good.md): One false check-in stopped a phone's job for good
- [false-rollback-after-growth](false-rollback-after-growth.md): Devices reported a rollback after a growth and a roster change
- [first-round-migration-orphans-backup](first-round-migration-orphans-backup.md): A backup of 0.1.0 was refused after a migration in round 1
- [flower-adam-fails-on-frozen-tail](flower-adam-fails-on-frozen-tail.md): Flower's FedAdam failed on a list whose last tensor was frozen
- [flower-adam-moves-untouched-weights](flower-adam-moves-untouched-weights.md): Flower's legacy FedAdam moves weights that no node changed (open)
- [flower-alters-frozen-tensors](flower-alters-frozen-tensors.md): Flower changed tensors that the schema lacks
- [flower-example-count-metric-drops-update](flower-example-count-metric-drops-update.md): A metric named `num_examples` failed every Flower node
- [flower-exit-reveals-failure](flower-exit-reveals-failure.md): `sys.exit` in training kept a node out of a round with noise
- [flower-failures-outvote-mean](flower-failures-outvote-mean.md): Two failed nodes outvoted 1,000 members
- [flower-float16-mean-becomes-nan](flower-float16-mean-becomes-nan.md): A float16 model became NaN under Flower
- [flower-frozen-list-corrupts-model](flower-frozen-list-corrupts-model.md): With a `clip_norm`, a Flower list with a frozen tensor got a wrong mean
- [flower-frozen-list-stops-counter](flower-frozen-list-stops-counter.md): In a list with a frozen tensor, a counter got the optimizer's step
- [flower-frozen-tensor-ends-run](flower-frozen-tensor-ends-run.md): A frozen tensor ended a Flower run after its first published round
- [flower-guard-misses-holders](flower-guard-misses-holders.md): The Flower guard missed two kinds of holder
- [flower-ignores-reshape](flower-ignores-reshape.md): A Flower run trained nothing after a reshape
- [flower-momentum-ends-run-after-abort](flower-momentum-ends-run-after-abort.md): An aborted first round ended a run with the legacy `FedAvgM`
- [flower-node-gives-up-in-outage](flower-node-gives-up-in-outage.md): A Flower node of a named or reshaped task dropped out in a short outage
- [flower-one-renamed-tensor-moves-last](flower-one-renamed-tensor-moves-last.md): One renamed tensor moved to the end of the mean
- [flower-outage-ends-run](flower-outage-ends-run.md): An outage ended a Flower run, and lost its model
- [flower-panic-reveals-failure](flower-panic-reveals-failure.md): A native panic kept a node out of a round with noise
- [flower-record-names-reach-server](flower-record-names-reach-server.md): The names of private Flower records reached the server
- [flower-renamed-reply-is-reordered](flower-renamed-reply-is-reordered.md): A mean of lists came in the order 0, 1, 10, 11, 2
- [flower-renamed-reply-scales-model](flower-renamed-reply-scales-model.md): A renamed tensor made `clip_norm` scale the whole model
- [flower-repeated-message-reveals-failure](flower-repeated-message-reveals-failure.md): With noise, a repeated train message revealed whether a node's training failed
- [flower-retry-skips-unassigned-round](flower-retry-skips-unassigned-round.md): A Flower run that retried after an outage hung
- [flower-sample-waits-for-dead-node](flower-sample-waits-for-dead-node.md): One dead node held the documented Flower run
- [flower-tensor-order](flower-tensor-order.md): The Flower strategy reordered tensors
- [flower-threaded-mod-skips-guard](flower-threaded-mod-skips-guard.md): A mod with a thread disabled the check that `OnesumMod` is first
- [flower-threshold-ignores-stragglers](flower-threshold-ignores-stragglers.md): The threshold of `FaultTolerantFedAvg` ignored nodes that missed the deadline
- [flower-trailing-frozen-tensor-is-refused](flower-trailing-frozen-tensor-is-refused.md): With a `clip_norm`, a Flower list `[trained, frozen]` of equal shapes was refused
- [flower-weightless-reply-fills-floor](flower-weightless-reply-fills-floor.md): Flower nodes without data filled the floor
- [flower-wrapped-momentum-ends-run](flower-wrapped-momentum-ends-run.md): An aborted first round ended a run whose strategy wraps the legacy `FedAvgM`
- [follower-ends-at-failed-download](follower-ends-at-failed-download.md): A waiting Python follower could end silently
- [forced-recovery-erases-last-certificate](forced-recovery-erases-last-certificate.md): A recovery erased the only copy of the last certificate
- [fork-during-first-submit-hangs](fork-during-first-submit-hangs.md): A child that was forked during the first `submit` hung
- [fork-during-name-lookup](fork-during-name-lookup.md): A child that was forked during a name lookup reached no aggregator
- [fork-holds-device-lock](fork-holds-device-lock.md): A forked worker kept a device's lock
- [fork-local-cluster-hangs](fork-local-cluster-hangs.md): `LocalCluster` hung in a forked child
- [fork-two-rounds-ahead-replaces-witness](fork-two-rounds-ahead-replaces-witness.md): A fork that was two outcomes ahead replaced the witness
- [forked-epoch-undoes-revocation](forked-epoch-undoes-revocation.md): A reinstatement in a fork undid a later revocation
- [format-displaces-only-archive-store](format-displaces-only-archive-store.md): `set-store --format` put an empty disk in place of the only copy of all results
- [former-hosts-publish-twice](former-hosts-publish-twice.md): Replicas that returned to their former hosts published again
- [fourth-delegation-blocks-retirement](fourth-delegation-blocks-retirement.md): A refused `delegate-enrolment` blocked itself and `--retire`
- [freed-change-reaches-two-sums](freed-change-reaches-two-sums.md): After an abort, one change could reach two sums
- [frozen-list-keeps-wide-types](frozen-list-keeps-wide-types.md): A Flower list with a frozen tensor kept the widened types
- [full-budget-hides-ended-task](full-budget-hides-ended-task.md): New tasks made an ended task's results unavailable
- [full-chain-leaves-new-replica](full-chain-leaves-new-replica.md): `replace-replica` on a full chain wrote and started a node before it refused
- [full-disk-blocks-expiry](full-disk-blocks-expiry.md): After a restart on a full disk, a lower `retained_rounds` freed nothing
- [full-disk-blocks-lower-retention](full-disk-blocks-lower-retention.md): On a full disk, `configure --retained-rounds` failed
- [full-spill-disk-traps-devices](full-spill-disk-traps-devices.md): A node with a full spill disk stayed ready
- [full-store-reports-healthy](full-store-reports-healthy.md): A store without room for a result raised no alert
- [full-stores-use-up-round](full-stores-use-up-round.md): Full stores counted as healthy, and the round was used up
- [gap-certificates-are-not-repaired](gap-certificates-are-not-repaired.md): Certificates in a gap were never repaired
- [gap-file-survives-lost-outcome](gap-file-survives-lost-outcome.md): A stored gap survived `outcome_lost`
- [gap-hides-published-round](gap-hides-published-round.md): An unsigned `round_in_gap` turned a published round into an abort
- [granted-reservation-is-refused](granted-reservation-is-refused.md): A repeated reservation was refused after its grant
- [growth-outage-uses-up-round](growth-outage-uses-up-round.md): After a growth to six, an outage of two replicas aborted rounds
- [growth-oversizes-batches](growth-oversizes-batches.md): After `add-replicas`, full batches exceeded the replicas' request limit
- [halt-is-lost-with-ledger](halt-is-lost-with-ledger.md): A ledger restore removed a halt
- [haproxy-fails-burst-on-slow-links](haproxy-fails-burst-on-slow-links.md): An idle HAProxy fails a burst of devices on slow links (open)
- [haproxy-fails-phones-of-hung-zone](haproxy-fails-phones-of-hung-zone.md): With zones, a hung aggregator makes HAProxy fail some calls (open)
- [haproxy-stays-down-after-overload](haproxy-stays-down-after-overload.md): Behind HAProxy, intake stayed at zero after an outage
- [hedge-lets-one-reply-end-audit](hedge-lets-one-reply-end-audit.md): Hedge lets one reply end audit
- [hedge-returns-to-untrusted-key](hedge-returns-to-untrusted-key.md): Hedge returns to untrusted key
- [high-latency-shrinks-batches](high-latency-shrinks-batches.md): High latency to etcd limited a node to about 8 receipts a second
- [honest-devices-get-no-verdict](honest-devices-get-no-verdict.md): Honest devices got no verdict
- [huge-norm-bound-unproved](huge-norm-bound-unproved.md): A migrated `norm_bound` of 2^39 or more is not proved (open)
- [huge-weight-raises-with-noise](huge-weight-raises-with-noise.md): With noise, a weight of 2^32 was refused
- [hung-spill-disk-stays-ready](hung-spill-disk-stays-ready.md): A node with a hung spill disk stayed ready
- [hung-store-directory-blocks-start](hung-store-directory-blocks-start.md): No aggregator started while one store's mount hung
- [idle-lock-blocks-results-after-power-loss](idle-lock-blocks-results-after-power-loss.md): A power loss during an idle task's decision stopped every task's results
- [idle-node-ignores-unwritable-ledger](idle-node-ignores-unwritable-ledger.md): An idle node stayed ready while the ledger took no write
- [idle-task-blocks-confirmation](idle-task-blocks-confirmation.md): An unconfirmed idle task stopped the results of a busy one
- [idle-task-pages](idle-task-pages.md): An idle task paged the operator
- [ignored-member-change-stalls-replacement](ignored-member-change-stalls-replacement.md): `replace-host` waited for a change that etcd had ignored
- [init-copy-publishes-twice](init-copy-publishes-twice.md): A copy of the output of `init` reused round numbers
- [init-from-drops-edited-settings](init-from-drops-edited-settings.md): `init --from` took the round settings of the first `init`
- [init-from-drops-models](init-from-drops-models.md): `has_models` was lost, or changed only in part
- [init-from-drops-server-credentials](init-from-drops-server-credentials.md): `init --from` kept no credential of an enrolment server
- [init-from-ignores-reshape](init-from-ignores-reshape.md): `init --from` reverted a reshaped task to its first options
- [intake-collapses-without-fault](intake-collapses-without-fault.md): Intake collapsed without any fault
- [interrupted-backup-fails-restore](interrupted-backup-fails-restore.md): An interrupted backup made `restore` fail
- [interrupted-follower-skips-round](interrupted-follower-skips-round.md): A signal made a Python follower skip a round
- [interrupted-owner-rotation-locks-out-owners](interrupted-owner-rotation-locks-out-owners.md): An interrupted rotation of the owner keys locked out every later command
- [interrupted-prune-fails-restore](interrupted-prune-fails-restore.md): An interrupted `backup --prune` made `restore` fail
- [interrupted-replace-host-keeps-lost-certificates](interrupted-replace-host-keeps-lost-certificates.md): An interrupted `replace-host` could not be repeated, and the policy kept the lost certificates
- [interrupted-tls-rotation-cannot-be-repeated](interrupted-tls-rotation-cannot-be-repeated.md): An interrupted TLS rotation on one host could not be repeated
- [invalid-url-key-gives-400](invalid-url-key-gives-400.md): A wrong URL key with `%ff` in the path got 400 instead of 404
- [jitter-delays-retry-past-deadline](jitter-delays-retry-past-deadline.md): After an outage, devices that had been refused returned too late
- [join-round-excludes-restored-device](join-round-excludes-restored-device.md): The documented loop never joined a round after a restore
- [join-round-raises-on-conflict](join-round-raises-on-conflict.md): Both `join_round` samples raised `ConflictingUpdateError`
- [join-round-raises-when-late](join-round-raises-when-late.md): The manual's device raised for a late update
- [joined-aggregators-get-no-uploads](joined-aggregators-get-no-uploads.md): Without zones, HAProxy sent joined aggregators no uploads
- [joined-node-trusts-retired-authority](joined-node-trusts-retired-authority.md): A joined aggregator kept trusting the retired TLS authority
- [killed-task-change-blocks-recovery](killed-task-change-blocks-recovery.md): A temporary file of `onesum task` blocked every recovery
- [kotlin-freed-buffer](kotlin-freed-buffer.md): Kotlin: the collector freed a buffer during a native call
- [kotlin-invalid-reply-count](kotlin-invalid-reply-count.md): One misrouted URL ended a mobile upload
- [kotlin-overload-resends](kotlin-overload-resends.md): Each `overloaded` cost a phone a whole body, on the same route
- [kotlin-progressing-upload-gives-up](kotlin-progressing-upload-gives-up.md): A phone gave up an upload that advanced
- [kotlin-read-only-output](kotlin-read-only-output.md): Kotlin wrote to a read-only buffer
- [kotlin-refuses-witnessed-member](kotlin-refuses-witnessed-member.md): A phone stored a refusal for a round that it had witnessed
- [kotlin-resend-fails-behind-nginx](kotlin-resend-fails-behind-nginx.md): Behind nginx, Kotlin sent each resent body into a closed connection
- [kotlin-sample-misses-postponed-round](kotlin-sample-misses-postponed-round.md): After an outage, the Kotlin sample prepared for the wrong round
- [kotlin-shared-download](kotlin-shared-download.md): Two downloads of one result corrupted each other
- [kotlin-stale-open-round](kotlin-stale-open-round.md): An old announcement used up an update
- [kotlin-stays-at-paused-aggregator](kotlin-stays-at-paused-aggregator.md): A phone stayed 90 s at a paused aggregator
- [kotlin-upload-hangs](kotlin-upload-hangs.md): A mobile upload blocked without end on a silent aggregator
- [kubernetes-migration-cannot-update-replicas](kubernetes-migration-cannot-update-replicas.md): Under Kubernetes, a migration could not update the replicas
- [lagging-node-hides-fork](lagging-node-hides-fork.md): A device uploaded to a fork whose announcement had no outcome
- [lagging-reply-reports-rollback](lagging-reply-reports-rollback.md): An honest aggregator that lost its ledger was reported as rolled back
- [late-call-refills-wiped-replica](late-call-refills-wiped-replica.md): A test's crashed node refilled a wiped replica
- [late-restore-loses-results](late-restore-loses-results.md): A backup that was restored after the activation lost its results
- [late-store-is-refused-after-recovery](late-store-is-refused-after-recovery.md): After a recovery on a new ledger, a store that started late was refused
- [late-verification-is-not-witnessed](late-verification-is-not-witnessed.md): A round that was verified after its epoch had ended was not witnessed
- [latency-step-blocks-node-with-slow-uploads](latency-step-blocks-node-with-slow-uploads.md): A rise in latency blocked a node for as long as its slow uploads lasted
- [latency-step-limits-uploads](latency-step-limits-uploads.md): A rise in latency limited a node to 16 uploads for good
- [later-backup-loses-retention](later-backup-loses-retention.md): A later backup kept the retention of an earlier one
- [later-backup-loses-revocation](later-backup-loses-revocation.md): A refused backup made the restore of a later one lose a revocation
- [ledger-of-another-ratchet](ledger-of-another-ratchet.md): A ledger of another ratchet refused every upload
- [linked-attempt-is-never-settled](linked-attempt-is-never-settled.md): A change can stay refused although all its rounds were aborted (open)
- [long-chain-blocks-recovery](long-chain-blocks-recovery.md): `onesum recover` failed at 70% of the chain's limit
- [long-polls-block-downloads](long-polls-block-downloads.md): Long polls could keep out every download
- [long-runs-are-stale](long-runs-are-stale.md): The long runs predate the code that they vouch for (open)
- [lookup-calls-witnessed-round-aborted](lookup-calls-witnessed-round-aborted.md): A lookup called a witnessed round aborted
- [loss-extends-past-longest-duration](loss-extends-past-longest-duration.md): A loss extended a round past its longest duration
- [lost-aggregator-restarts-joined-nodes](lost-aggregator-restarts-joined-nodes.md): The loss of one permanent aggregator restarted every joined one
- [lost-batch-file-keeps-signing-receipts](lost-batch-file-keeps-signing-receipts.md): A round whose batch files were lost went on signing receipts
- [lost-batch-file-publishes-unauditable-round](lost-batch-file-publishes-unauditable-round.md): The command line could not get a certified sum whose commitments were lost
- [lost-certificate-blocks-device](lost-certificate-blocks-device.md): One store's outage excluded each device that had witnessed a lost certificate
- [lost-certificate-hides-published-rounds](lost-certificate-hides-published-rounds.md): One lost certificate made all later rounds count as aborted
- [lost-checkpoint-blocks-rounds](lost-checkpoint-blocks-rounds.md): A checkpoint that every store had lost blocked all later rounds
- [lost-etcd-connection-stalls-node](lost-etcd-connection-stalls-node.md): One lost connection to etcd made a node unready for 10 minutes
- [lost-ledger-calls-expired-rounds-lost](lost-ledger-calls-expired-rounds-lost.md): After a restore or a recovery, expired rounds were reported as lost
- [lost-ledger-forgets-largest-retention](lost-ledger-forgets-largest-retention.md): A new ledger lacked the largest `retained_rounds`
- [lost-only-store-blocks-removals](lost-only-store-blocks-removals.md): A failed removal of the only store blocked every later one
- [lost-result-stays-retryable](lost-result-stays-retryable.md): A lost result answered "retry" without end
- [lost-round-blocks-phone-checks](lost-round-blocks-phone-checks.md): One lost round stopped all of a phone's later checks
- [lost-round-hides-lost-receipts](lost-round-hides-lost-receipts.md): A round that was marked as lost hid lost receipts
- [lost-schema-is-not-reported](lost-schema-is-not-reported.md): A schema that was lost with the stores was neither reported nor replaceable
- [lost-store-change-goes-unnoticed](lost-store-change-goes-unnoticed.md): A snapshot still undid a store's move
- [lost-sum-ends-trainer](lost-sum-ends-trainer.md): A trainer could not pass a round whose sum was lost
- [lost-task-keeps-its-name](lost-task-keeps-its-name.md): A task that a recovery had lost kept its name for ever
- [lowered-retention-keeps-stale-mark](lowered-retention-keeps-stale-mark.md): After a lowered retention, a snapshot lost a later, larger value
- [lying-replica-aborts-round](lying-replica-aborts-round.md): One replica or launcher could abort a round with one device
- [many-revocations-block-start](many-revocations-block-start.md): With two million revocations on etcd, no aggregator could start
- [many-rotations-hide-restore](many-rotations-hide-restore.md): Many rotations in one round hid a restore of the ledger
- [many-tasks-defeat-admission](many-tasks-defeat-admission.md): Many tasks defeated admission control
- [many-tasks-results-late](many-tasks-results-late.md): Results came minutes late when many rounds closed together
- [mean-overwrites-device-file](mean-overwrites-device-file.md): `--mean` could overwrite a device's key
- [member-is-asked-for-body](member-is-asked-for-body.md): A member was asked for its body again
- [member-is-listed-as-refused](member-is-listed-as-refused.md): A member was also listed as refused
- [memory-image-publishes-twice](memory-image-publishes-twice.md): A reverted memory image can still give a second sum
- [migrate-accepts-stale-ledger](migrate-accepts-stale-ledger.md): `migrate` accepted a stale version 1 ledger
- [migrate-confirms-reverted-disk](migrate-confirms-reverted-disk.md): A second migration confirmed a reverted disk
- [migrate-drops-recovery-permit](migrate-drops-recovery-permit.md): `migrate` overwrote an absent replica's recovery permit
- [migrate-ignores-key-prefix](migrate-ignores-key-prefix.md): `migrate` missed a ledger under another key prefix
- [migrate-keeps-earlier-enclave](migrate-keeps-earlier-enclave.md): `migrate` said "up to date" while no replica could serve
- [migrate-misses-released-round](migrate-misses-released-round.md): `migrate` missed a 0.1.0 ledger that was reverted with its stores
- [migrated-ended-task-forgets-expiry](migrated-ended-task-forgets-expiry.md): A lost ledger soon after a migration turned expired results into lost ones
- [migrated-reshape-blocks-check-ins](migrated-reshape-blocks-check-ins.md): A reshape of a migrated task locked out new clients
- [migrated-revocations-are-unprotected](migrated-revocations-are-unprotected.md): `restore` silently lost revocations from before `migrate`
- [migration-after-0-3-publishes-twice](migration-after-0-3-publishes-twice.md): A task that release 0.3 had migrated still got a second ratchet
- [migration-fails-under-systemd](migration-fails-under-systemd.md): The migration from 0.5.0 could not finish under systemd's users
- [misrouted-url-ends-outage-wait](misrouted-url-ends-outage-wait.md): One stale URL turned an outage into a refusal in Python
- [missing-mount-displaces-directory](missing-mount-displaces-directory.md): A missing mount displaced the intact directory, and a recoverable round was aborted
- [mixed-fleet-never-ends-wait](mixed-fleet-never-ends-wait.md): A mixed fleet did not end the wait after a reboot
- [mobile-samples-fail](mobile-samples-fail.md): The documented iOS and Android steps broke the platforms' rules
- [model-download-timeout](model-download-timeout.md): Model downloads waited in series
- [move-host-ignores-zones](move-host-ignores-zones.md): `move-host --hosts` ignored zones
- [move-host-waits-for-removed-store](move-host-waits-for-removed-store.md): `move-host` waited an hour for a removed store
- [moved-directory-gets-removed-id](moved-directory-gets-removed-id.md): A moved directory stopped every aggregator
- [moved-store-and-original-are-both-ready](moved-store-and-original-are-both-ready.md): Aggregators on a moved store and on its original were both ready
- [moved-store-gets-removed-id](moved-store-gets-removed-id.md): A store that moved with its files stopped every aggregator
- [named-task-submit-gives-up-early](named-task-submit-gives-up-early.md): `submit --round --task NAME` gave up after 15 s of an outage
- [new-backup-trusts-lost-ledger](new-backup-trusts-lost-ledger.md): A backup into a new directory succeeded on a lost ledger
- [new-client-cannot-fetch-grown-model](new-client-cannot-fetch-grown-model.md): A new client could not fetch the model of a task that had grown
- [new-client-fails-audits-of-0-5](new-client-fails-audits-of-0-5.md): Audits failed against a service that still ran 0.5.0
- [new-endpoints-drop-model-assignment](new-endpoints-drop-model-assignment.md): A snapshot at new endpoints lost a model assignment
- [new-task-binds-bucket-of-earlier-release](new-task-binds-bucket-of-earlier-release.md): A new task bound the bucket of a running task of an earlier release
- [new-task-binds-store-without-certificate](new-task-binds-store-without-certificate.md): A new task binds an earlier release's store that has no certificate of round 1 (fixed later)
- [nginx-starves-downloads](nginx-starves-downloads.md): Behind nginx, one unready aggregator stopped the trainer and most downloads
- [noise-repeat-leaks](noise-repeat-leaks.md): With noise, a device's absence revealed that its tensors repeated
- [noisy-update-does-not-wait-for-next-round](noisy-update-does-not-wait-for-next-round.md): With noise, a new update did not wait for the next round
- [noisy-zero-weight](noisy-zero-weight.md): A round without weight decoded to amplified noise
- [old-apps-cannot-confirm](old-apps-cannot-confirm.md): Apps of 0.3.0 cannot confirm a reboot
- [old-backup-loses-reinstatement](old-backup-loses-reinstatement.md): A later backup of 0.3.0 lost its reinstatement
- [old-host-backup-hides-restore](old-host-backup-hides-restore.md): Hosts with an old trust file missed a restore of the ledger
- [old-receipt-key-forges](old-receipt-key-forges.md): An old receipt key counted up to a later retirement
- [old-round-read-is-refused](old-round-read-is-refused.md): An idle aggregator refused a sequential reader of old rounds
- [old-snapshot-forgets-largest-retention](old-snapshot-forgets-largest-retention.md): An old snapshot forgot the largest retention
- [old-snapshot-with-models-never-starts](old-snapshot-with-models-never-starts.md): After the restore of an old snapshot with many models, no aggregator started
- [old-trust-file-is-summed](old-trust-file-is-summed.md): A device with an old trust file was told that it failed, and was summed
- [one-aggregator-ends-audit](one-aggregator-ends-audit.md): One aggregator's `task_retired` ended an audit with success
- [one-device-skews-weighted-mean](one-device-skews-weighted-mean.md): One device skews a mean whose typical weights are far below `max_weight` (open)
- [one-false-gap-skips-audit-of-epoch](one-false-gap-skips-audit-of-epoch.md): One aggregator's false gap made an audit skip restored rounds
- [one-line-trust-text-leaks-url-key](one-line-trust-text-leaks-url-key.md): An error quoted a trust file's text that had lost its line breaks
- [one-path-names-two-directories](one-path-names-two-directories.md): One path named two directories
- [one-pending-reply-ends-audit](one-pending-reply-ends-audit.md): One false `outcome_pending` ended an audit
- [one-receipt-key-stops-failover](one-receipt-key-stops-failover.md): One aggregator with an untrusted receipt key stopped a client
- [one-replica-reveals-all](one-replica-reveals-all.md): One replica's secrets expose all later updates, and no certificate can be revoked (fixed later)
- [one-weight-scales-mean](one-weight-scales-mean.md): One weight scales a mean by up to 73% (open)
- [open-ended-tasks-starve-intake](open-ended-tasks-starve-intake.md): A creation beside several ended tasks that are being read leaves each running task one staging slot (open)
- [orphan-checkpoint-skips-mount-wait](orphan-checkpoint-skips-mount-wait.md): An uncommitted checkpoint made a late mount abort a round at once
- [other-metrics-get-first-receipt](other-metrics-get-first-receipt.md): An update with other metrics got the first update's receipt
- [other-stores-become-ready](other-stores-become-ready.md): An aggregator with more or fewer stores became ready
- [outage-discards-trained-updates](outage-discards-trained-updates.md): An outage made waiting devices discard their updates
- [outage-gives-outdated-schema](outage-gives-outdated-schema.md): In an outage, a client answered with the schema from before a reshape
- [outcome-is-served-before-relay](outcome-is-served-before-relay.md): A result was served while no replica held its outcome
- [overlap-names-closed-round](overlap-names-closed-round.md): With noise, an overlap gave a false `ConflictingUpdate`
- [overlapping-submit-drops-receipt](overlapping-submit-drops-receipt.md): The slower of two overlapping submissions got no receipt
- [overlapping-submit-reports-budget](overlapping-submit-reports-budget.md): The slower of two submissions reported the budget instead of the receipt
- [overlapping-submit-reports-wrong-model](overlapping-submit-reports-wrong-model.md): An overlapping submission called a saved update unused
- [overload-delays-task-with-long-uploads](overload-delays-task-with-long-uploads.md): An overloaded task kept out a light task whose uploads take long to send
- [overloaded-upload-outlasts-outage](overloaded-upload-outlasts-outage.md): An upload outlasted its `outage_timeout`
- [oversized-result-gives-no-fraud-proof](oversized-result-gives-no-fraud-proof.md): The full check saved no fraud proof for an oversized wrong sum
- [overtaken-witness](overtaken-witness.md): A witness of a fork was ignored once the copy was past its round
- [partial-permit-stalls-rounds](partial-permit-stalls-rounds.md): A roster change with one permit stopped all outcomes
- [paused-aggregator-commits-orphaned-batch](paused-aggregator-commits-orphaned-batch.md): A delayed commit added members whose seeds only one replica held
- [paused-sqlite-commit-stalls-all](paused-sqlite-commit-stalls-all.md): A process that was paused in a SQLite commit stopped all others
- [paused-submit-reports-rollback](paused-submit-reports-rollback.md): A paused `submit` reported a rollback of a healthy service
- [pending-predecessor-hangs-check](pending-predecessor-hangs-check.md): Without `--wait`, a check could wait forever
- [pending-reshape-delays-confirmation](pending-reshape-delays-confirmation.md): After a reboot, results waited for a floor that was not in force
- [permanent-halt-is-not-named](permanent-halt-is-not-named.md): A halt that needed `recover` showed only as unavailable replicas
- [permit-hides-delegated-keys](permit-hides-delegated-keys.md): `permit` did not show the enrolment servers' keys
- [phone-doubles-retry-after](phone-doubles-retry-after.md): A phone could wait twice `Retry-After`
- [phone-drops-unchecked-receipt](phone-drops-unchecked-receipt.md): A phone's job deleted an unchecked receipt, and reported nothing
- [phone-enrolment-ignores-other-urls](phone-enrolment-ignores-other-urls.md): A phone ended its enrolment at the first URL that refused it
- [phone-keeps-dropped-reshape](phone-keeps-dropped-reshape.md): A phone never recovered from a reshape that a recovery had dropped
- [phone-repeats-request-for-chain](phone-repeats-request-for-chain.md): One reply made a phone request the chain without end
- [phone-reports-false-check-failure](phone-reports-false-check-failure.md): A phone reported `CheckFailed` for a correct round
- [pickled-client-needs-network](pickled-client-needs-network.md): Unpickling a created task's client needed the network
- [planned-duration-applies-late](planned-duration-applies-late.md): A round announced the task's duration although its model had a shorter one
- [power-loss-empties-node-files](power-loss-empties-node-files.md): A power loss during a command emptied node files
- [power-loss-hides-round-from-privacy-report](power-loss-hides-round-from-privacy-report.md): A power loss of the trainer's host hid a round from the privacy report
- [power-loss-stalls-flower-run](power-loss-stalls-flower-run.md): A power loss stalled a Flower run until an operator confirmed
- [power-loss-stalls-live-fleet](power-loss-stalls-live-fleet.md): A power loss left results waiting for an operator
- [power-loss-stalls-waiting-devices](power-loss-stalls-waiting-devices.md): A power loss stalled a fleet that followed the Python manual
- [preemption-aborts-honest-round](preemption-aborts-honest-round.md): The preemption of slow uploads aborted a round of honest devices
- [prepared-again-is-reported-unsaved](prepared-again-is-reported-unsaved.md): `upload` called a summed update "not saved"
- [privacy-report-gives-separation-0](privacy-report-gives-separation-0.md): After a recovery from a backup, the privacy report gave a separation of 0
- [privacy-report-omits-published-rounds](privacy-report-omits-published-rounds.md): The privacy report omitted a stopped trainer's last rounds
- [privacy-report-overstates-separation](privacy-report-overstates-separation.md): The privacy report counted a recovery's gap as separation
- [proxy-refusal-uses-up-update](proxy-refusal-uses-up-update.md): A proxy's refusal used up an update
- [prune-cannot-free-full-backup-disk](prune-cannot-free-full-backup-disk.md): `backup --prune` could not free a full backup disk
- [prune-deletes-retained-results](prune-deletes-retained-results.md): `backup --prune` deleted retained results after a short outage
- [public-certificate-procedure](public-certificate-procedure.md): The procedure for a public certificate stopped intake
- [python-join-round-excludes-restored-device](python-join-round-excludes-restored-device.md): `join_round` of the Python manual never joined a round after a restore
- [python-join-round-floods-proxy](python-join-round-floods-proxy.md): `join_round` of the Python manual retried a proxy's refusal without a delay
- [python-stale-open-round](python-stale-open-round.md): An old announcement used up an update in Python
- [python-submit-gives-up-after-reshape](python-submit-gives-up-after-reshape.md): Python's `submit` to a named round gave up at once in an outage after a reshape
- [python-timeout-panics](python-timeout-panics.md): An expired `timeout` in Python could panic
- [raised-budget-stops-evaluation-task](raised-budget-stops-evaluation-task.md): After the changelog's memory step, migrated evaluation tasks refused uploads
- [raised-retention-answers-unavailable](raised-retention-answers-unavailable.md): The retention boundary moved back over deleted results
- [ratchet-alert-is-blind-at-start](ratchet-alert-is-blind-at-start.md): A healthy first start exported the ratchet
- [read-only-store-revives-expired-results](read-only-store-revives-expired-results.md): A read-only store brought every expired result back to the others
- [reboot-during-a-decision](reboot-during-a-decision.md): Replicas whose hosts had just rebooted could decide a round
- [reboot-wait-multiplies-round](reboot-wait-multiplies-round.md): One restart made the wait after a reboot lengthen a round exponentially
- [reboot-wait-starves-check-in](reboot-wait-starves-check-in.md): The wait after a reboot starved devices that check in
- [rebuild-cannot-be-repeated](rebuild-cannot-be-repeated.md): An interrupted `recover --backup` could not be repeated
- [rebuild-formats-removed-store](rebuild-formats-removed-store.md): `recover --backup` failed once a store had been removed
- [rebuild-formats-store-removed-later](rebuild-formats-store-removed-later.md): `recover --backup` had no way past a store that the backup did not show as removed
- [rebuild-misses-sole-survivor-s-revocation](rebuild-misses-sole-survivor-s-revocation.md): After a recovery, a quorum can miss the only surviving mark (open for aggregators)
- [rebuild-names-wrong-remedy](rebuild-names-wrong-remedy.md): A rebuild that lacked a revocation asked for the restore that it had just made
- [rebuild-stalls-on-released-host-backups](rebuild-stalls-on-released-host-backups.md): A rebuild stalled on host backups from before the migration
- [receipt-key-retirement-impossible](receipt-key-retirement-impossible.md): No receipt key could be retired after about 800 tasks
- [receipts-after-all-stores-lost](receipts-after-all-stores-lost.md): A round that could not be published went on signing receipts
- [recent-disk-copy-aborts-round](recent-disk-copy-aborts-round.md): Stores on recent copies of their disks get the open round aborted (fixed later)
- [recorder-misses-last-byte](recorder-misses-last-byte.md): The simulator reported a member that had not sent its last byte
- [recover-advice-aborts-published-round](recover-advice-aborts-published-round.md): A forced recovery forked from the replicas' epoch
- [recover-as-root-breaks-etcd](recover-as-root-breaks-etcd.md): After `recover` as root, etcd crashed at each start
- [recover-as-root-breaks-sqlite](recover-as-root-breaks-sqlite.md): `recover` as root created a ledger that no aggregator could write
- [recover-drops-revocation](recover-drops-revocation.md): A recovery dropped a revocation that all replicas recorded
- [recover-fails-on-stopped-replicas](recover-fails-on-stopped-replicas.md): On one host, `recover` failed if it could not start or reach the stopped replicas
- [recover-force-asks-repeat](recover-force-asks-repeat.md): `recover --force` stopped a running deployment and then failed
- [recover-ignores-key-prefix](recover-ignores-key-prefix.md): `recover` succeeded on an unused etcd prefix
- [recover-takes-extended-duration](recover-takes-extended-duration.md): A recovery took its round duration from an extended round
- [recover-uses-initial-duration](recover-uses-initial-duration.md): The first round of a recovery had the duration from `init`
- [recover-voids-live-round](recover-voids-live-round.md): `recover` voided a healthy round when it could not reach the aggregators
- [recovered-task-refuses-trainer](recovered-task-refuses-trainer.md): In a recovered task, a restart without etcd ended the trainer
- [recovery-deletes-retired-results](recovery-deletes-retired-results.md): A recovery deleted the results of the retired first task
- [recovery-discards-trained-rows](recovery-discards-trained-rows.md): A recovery that dropped a reshape made the trainer discard its trained rows
- [recovery-disowns-surviving-results](recovery-disowns-surviving-results.md): A recovery disowned the results on a surviving store
- [recovery-drops-store-and-retention-marks](recovery-drops-store-and-retention-marks.md): A recovery hid that a snapshot had lost a change of the stores, or a retention
- [recovery-drops-supplied-schema](recovery-drops-supplied-schema.md): A recovery discarded a schema that a delegate's history had
- [recovery-drops-task-changes](recovery-drops-task-changes.md): A recovery revived a retired task and lowered a raised floor
- [recovery-hides-fork](recovery-hides-fork.md): A recovery hid a second outcome from the device that had seen the first
- [recovery-hides-revocation-of-retired-key](recovery-hides-revocation-of-retired-key.md): A retired key and a recovery hid a lost revocation
- [recovery-leaves-task-without-record](recovery-leaves-task-without-record.md): A recovery kept a reshaped task in the log, but dropped its first spec
- [recovery-omits-delegate-without-asking](recovery-omits-delegate-without-asking.md): A recovery undid a delegate's changes without asking for its history
- [recovery-omits-unstartable-replicas](recovery-omits-unstartable-replicas.md): A recovery loses the last certificate if no stopped replica can start (fixed later)
- [recovery-overtakes-trainer-schedule](recovery-overtakes-trainer-schedule.md): A recovery between two requests stopped the trainer
- [recovery-refuses-added-store](recovery-refuses-added-store.md): After a recovery on an older ledger, the task refused its own added store
- [recovery-strands-new-replica](recovery-strands-new-replica.md): `replace-replica` could not be repeated after a recovery
- [recovery-takes-slow-replicas-for-stopped](recovery-takes-slow-replicas-for-stopped.md): `recover` took slow replicas for stopped ones
- [refusal-stalls-earlier-replicas](refusal-stalls-earlier-replicas.md): One invalid upload stopped all receipts if the replicas were of 0.3
- [remounted-disk-stays-denied](remounted-disk-stays-denied.md): A store stayed unusable after its disk returned
- [remove-lost-store-after-recovery](remove-lost-store-after-recovery.md): `remove-store` of a silent store took hours after a recovery
- [remove-store-drains-last-second-zone](remove-store-drains-last-second-zone.md): `remove-store` drained the last working store of a second zone
- [remove-store-loses-slow-result](remove-store-loses-slow-result.md): `remove-store` lost a result whose write was slow
- [remove-store-removes-another-store](remove-store-removes-another-store.md): An edit of `stores` renumbered the stores
- [remove-store-trusts-outdated-disk](remove-store-trusts-outdated-disk.md): `remove-store` dropped the only store while it ran on an earlier copy of its disk
- [remove-store-trusts-unmounted-server](remove-store-trusts-unmounted-server.md): `remove-store` dropped the only store server while its mount was missing
- [removed-aggregator-supplies-settings](removed-aggregator-supplies-settings.md): `add-aggregator` and `init --from` copied a removed aggregator's settings
- [removed-assertions](removed-assertions.md): Two changes removed checks instead of keeping them
- [renamed-state-publishes-twice](renamed-state-publishes-twice.md): A state directory that was renamed back gave a second sum
- [repair-approves-corrupt-checkpoint](repair-approves-corrupt-checkpoint.md): `repair` approved the replacement of a checkpoint's only intact copy
- [repair-approves-replacement-during-drain](repair-approves-replacement-during-drain.md): After an interrupted `remove-store`, `repair` approved a harmful replacement
- [repair-approves-replacing-only-archive](repair-approves-replacing-only-archive.md): `repair` approved the replacement of the only archive store
- [repair-checks-removed-store](repair-checks-removed-store.md): `repair` checked a removed store instead of its replacement
- [repair-hides-repeated-loss](repair-hides-repeated-loss.md): `repair` approved another loss of files that had been accepted as lost and then restored
- [repair-ignores-lost-results](repair-ignores-lost-results.md): `repair` succeeded although retained results had no copy
- [repair-misses-envelopes-of-slow-store](repair-misses-envelopes-of-slow-store.md): `repair` missed the forwarded envelopes that only a slow store had
- [repair-misses-lost-commitments](repair-misses-lost-commitments.md): `repair` reported no loss for a round without its commitments
- [repair-succeeds-with-empty-store](repair-succeeds-with-empty-store.md): `repair` succeeded while a store was almost empty
- [repair-trusts-lost-ledger](repair-trusts-lost-ledger.md): `repair` on a lost ledger skipped certificates
- [repeated-assignment-is-refused](repeated-assignment-is-refused.md): A repeated model assignment was refused although it had taken effect
- [repeated-enrolment-sums-update-twice](repeated-enrolment-sums-update-twice.md): A second enrolment put one update into a sum twice
- [repeated-migration-publishes-twice](repeated-migration-publishes-twice.md): A second migration permitted a second ratchet
- [repeated-recovery-lowers-retention](repeated-recovery-lowers-retention.md): A repeated recovery forgets the settings that surviving replicas have marked (fixed for a raised retention)
- [repeated-removal-hides-lost-store](repeated-removal-hides-lost-store.md): Repeating `add-store` and `remove-store` without replicas hid a lost store
- [repeated-replace-host-evicts-member](repeated-replace-host-evicts-member.md): A repeated `replace-host --address` evicted the new etcd member
- [repeated-replace-host-evicts-stopped-member](repeated-replace-host-evicts-stopped-member.md): A repeated `replace-host` left a stopped host without a working etcd member
- [repeated-replica-url-counts-twice](repeated-replica-url-counts-twice.md): A replica that was listed twice counted twice
- [repeated-restore-reuses-history](repeated-restore-reuses-history.md): A repeated `restore` let one history stand for two sets of devices
- [repeated-roster-change-is-not-recorded](repeated-roster-change-is-not-recorded.md): A repeated roster change was missing from the authority's directory
- [repeated-update-skips-restart](repeated-update-skips-restart.md): A repeated update of addresses restarted no aggregator
- [repeated-value-leaks](repeated-value-leaks.md): Two exact sums reveal a value that devices repeat (open)
- [replace-host-delivers-abandoned-address](replace-host-delivers-abandoned-address.md): `replace-host` without `--address` delivered an interrupted call's address
- [replace-host-keeps-mistyped-address](replace-host-keeps-mistyped-address.md): A wrong `--address` of `replace-host` could not be corrected
- [replace-host-mistakes-listener-for-replacement](replace-host-mistakes-listener-for-replacement.md): `replace-host` took any listener for its own new host
- [replace-host-replaces-bucket](replace-host-replaces-bucket.md): `replace-host` replaced the only bucket by an empty store server
- [replaced-directory-stays-unwritable](replaced-directory-stays-unwritable.md): A replaced blob directory stayed unwritable
- [replaced-replica-cannot-run-in-pod](replaced-replica-cannot-run-in-pod.md): A replaced replica could not run under the Kubernetes manifests
- [replaced-spill-disk-stays-unready](replaced-spill-disk-stays-unready.md): A node stayed unready after its broken spill disk was replaced
- [replaced-values-report-saved](replaced-values-report-saved.md): A rerun from stored values did not learn that zero was sent
- [replica-pause-shrinks-window](replica-pause-shrinks-window.md): A pause of the replicas shrank the admission window to its minimum
- [replica-up-ignores-created-tasks](replica-up-ignores-created-tasks.md): A joined replica showed as healthy while created tasks lacked their seeds
- [rerun-after-reshape-loses-receipt](rerun-after-reshape-loses-receipt.md): After a reshape, a repeated `onesum submit` recovered no receipt
- [rerun-after-retirement-loses-receipt](rerun-after-retirement-loses-receipt.md): `submit` recovered no receipt once the task was retired
- [reservation-expires-before-retry-after](reservation-expires-before-retry-after.md): A device that obeyed `Retry-After` never got its reserved slot
- [reserved-phones-miss-round](reserved-phones-miss-round.md): On-time phones with reservations missed their round in a partial partition
- [reshape-dimension-error](reshape-dimension-error.md): A valid update got a dimension error after a reshape
- [reshape-lowers-noise-below-delegate-limit](reshape-lowers-noise-below-delegate-limit.md): A reshape lowered the noise below the delegate's limit
- [reshape-of-default-ignores-trainer](reshape-of-default-ignores-trainer.md): The first reshape of `default` accepted and ignored a trainer change
- [restart-aborts-reshaped-round](restart-aborts-reshaped-round.md): An aggregator's restart aborted a round of a reshaped task
- [restart-forgets-revocations](restart-forgets-revocations.md): A restarted aggregator accepted a revoked etcd certificate
- [restart-swaps-tensor-means](restart-swaps-tensor-means.md): A restarted trainer added each mean to the wrong tensor
- [restore-accepts-backup-without-task](restore-accepts-backup-without-task.md): `restore` succeeded on a backup that lacked a created task's files
- [restore-accepts-incomplete-backup](restore-accepts-incomplete-backup.md): `restore` reported rounds that the backup lacked
- [restore-admits-revoked-device](restore-admits-revoked-device.md): A restore under running aggregators briefly admitted revoked devices
- [restore-advises-second-recovery](restore-advises-second-recovery.md): `restore` after `recover` advised another `recover`
- [restore-after-raise-calls-expired-rounds-lost](restore-after-raise-calls-expired-rounds-lost.md): After `retained_rounds` was raised, a lost ledger makes expired rounds look lost (fixed later)
- [restore-breaks-reshaped-task](restore-breaks-reshaped-task.md): A restore broke a reshaped task, `task list` and `recover`
- [restore-denies-published-round](restore-denies-published-round.md): After a restore, the service denied a round that it had published
- [restore-fails-audits-of-last-rounds](restore-fails-audits-of-last-rounds.md): After a restore, the backup's last rounds failed every audit
- [restore-fails-with-many-models](restore-fails-with-many-models.md): A ledger with 63 or more assigned models could not be restored
- [restore-forgets-budget](restore-forgets-budget.md): A restored device spent its privacy budget again
- [restore-ignores-store-changes-after-edit](restore-ignores-store-changes-after-edit.md): After an edit of `stores`, `restore` ignored the added and removed stores
- [restore-lapses-largest-retention](restore-lapses-largest-retention.md): A restore of the ledger made the largest `retained_rounds` lapse
- [restore-lets-original-displace-moved-store](restore-lets-original-displace-moved-store.md): After the loss of the ledger, the outdated original displaces a moved store (fixed later)
- [restore-loses-reinstatement](restore-loses-reinstatement.md): `restore` lost a `revoke --undo`
- [restore-restarts-at-round-1](restore-restarts-at-round-1.md): A restore succeeded on a deployment that had restarted at round 1
- [restore-returns-expired-commitments](restore-returns-expired-commitments.md): `restore` gave an ended task expired pages of commitments
- [restore-revives-old-retention](restore-revives-old-retention.md): `restore` brought back a smaller `retained_rounds`
- [restore-revives-removed-added-store](restore-revives-removed-added-store.md): `restore` returned the archive to an added store that had been removed
- [restore-revokes-migrated-reinstatement](restore-revokes-migrated-reinstatement.md): A restore revoked a device that 0.3.0 had reinstated
- [restore-skips-corrupt-blob](restore-skips-corrupt-blob.md): `backup` and `restore` kept corrupt copies
- [restore-undoes-refusal](restore-undoes-refusal.md): A restore turned a final refusal into a receipt
- [restore-with-other-config-ignores-removal](restore-with-other-config-ignores-removal.md): `restore` with another aggregator's config ignored the backup's removal of a store
- [restore-writes-unmigrated-deployment](restore-writes-unmigrated-deployment.md): `restore` gave a deployment of 0.5.0 a ledger that neither release could recover
- [restored-etcd-awaits-cluster](restored-etcd-awaits-cluster.md): etcd did not start from backups that followed `replace-host`
- [restored-phone-cannot-renew-budget](restored-phone-cannot-renew-budget.md): A restored phone could not renew its privacy budget
- [restored-retention-lapses-at-once](restored-retention-lapses-at-once.md): After a restore of the ledger, the largest `retained_rounds` lapsed at once
- [restored-round-lacks-model-file](restored-round-lacks-model-file.md): A restored round lacks its model's file
- [result-download-timeout](result-download-timeout.md): Downloads of results had no storage timeout
- [result-late-after-zone-loss](result-late-after-zone-loss.md): After a zone's loss, some clients saw the result 11 s late
- [result-replaces-foreign-directory](result-replaces-foreign-directory.md): `onesum result` replaced an unrelated `bundle.json`
- [result-withholds-witness](result-withholds-witness.md): `result --device` detected a fork and told no aggregator
- [resumed-task-pages](resumed-task-pages.md): A task paged when its model arrived after a pause
- [retire-keeps-active-receipt-key](retire-keeps-active-receipt-key.md): `rotate-receipt-key --retire` reported success and retired nothing
- [retired-key-hides-migrated-restore](retired-key-hides-migrated-restore.md): A retired key hid a restore from before the migration
- [retired-key-hides-restore](retired-key-hides-restore.md): Retiring a receipt key hid a restore of the ledger
- [retired-receipt-key-stays-ready](retired-receipt-key-stays-ready.md): An aggregator with a retired receipt key stayed ready
- [retired-task-refunds-no-budget](retired-task-refunds-no-budget.md): A retired task's last round was never refunded
- [retired-trainer-stays-at-dead-cache](retired-trainer-stays-at-dead-cache.md): On a retired task, a trainer never fell back from a dead cache
- [retirement-crashes-aggregator](retirement-crashes-aggregator.md): An aggregator exited at a retirement, on an intact ledger
- [retirement-strands-last-sums](retirement-strands-last-sums.md): A trainer could not apply a retired task's last sums
- [retry-after-holds-phone-from-healthy-url](retry-after-holds-phone-from-healthy-url.md): One URL's `Retry-After` kept a phone from its healthy URLs
- [retry-after-passes-deadline](retry-after-passes-deadline.md): `Retry-After` sent devices past the deadline
- [retry-returns-to-failing-aggregator](retry-returns-to-failing-aggregator.md): Behind a load balancer, a retry can return to the failing aggregator (open)
- [reverted-replica-keeps-old-watermark](reverted-replica-keeps-old-watermark.md): A reverted replica kept an old watermark after its peers confirmed it
- [reverted-replicas-do-not-halt](reverted-replicas-do-not-halt.md): A test's revert of the replicas was undone by a call in flight
- [revocation-count-hides-lost-revocation](revocation-count-hides-lost-revocation.md): Two sets of revoke commands had one count
- [revocation-is-late](revocation-is-late.md): Revoked devices got receipts for over 10 s
- [revocation-misses-migrated-certificate](revocation-misses-migrated-certificate.md): `revoke-node` missed a migrated node's earlier certificate
- [revocation-waits-for-revoked-member](revocation-waits-for-revoked-member.md): `revoke-node` waited for the etcd member that it had revoked
- [revoke-pipe-fails-as-another-user](revoke-pipe-fails-as-another-user.md): `revoke --file -` failed as another user
- [revoked-aggregator-fetches-new-receipt-key](revoked-aggregator-fetches-new-receipt-key.md): A revoked aggregator's files got the new receipt key
- [revoked-update-is-summed](revoked-update-is-summed.md): An update that was refused as revoked was in the sum
- [rewritten-key-hides-revert](rewritten-key-hides-revert.md): A rewritten platform key hid a reverted disk
- [rolling-upgrade-stops-old-aggregators](rolling-upgrade-stops-old-aggregators.md): The first upgraded aggregator stopped all others
- [roster-change-blocks-ledger-restore](roster-change-blocks-ledger-restore.md): An early change of replicas made a lost ledger unrestorable
- [roster-change-drops-recovery-permit](roster-change-drops-recovery-permit.md): A roster change overwrote an absent replica's recovery permit
- [rotation-hides-restore](rotation-hides-restore.md): A host that missed a key rotation dropped a receipted update
- [rotation-keeps-stolen-tls-key](rotation-keeps-stolen-tls-key.md): A whole TLS rotation could keep the stolen key
- [rotation-writes-unmigrated-directory](rotation-writes-unmigrated-directory.md): `rotate-receipt-key` wrote to an unmigrated deployment
- [round-closes-inside-reserved-window](round-closes-inside-reserved-window.md): A round closed inside a granted upload window
- [running-finalizer-skips-reboot-wait](running-finalizer-skips-reboot-wait.md): A running finalizer skipped the wait after a reboot
- [same-tensors-twice](same-tensors-twice.md): Equal tensors joined a second round or task
- [saturated-replicas-delay-receipts](saturated-replicas-delay-receipts.md): Long uploads that began before an overload wait over 3 s for their receipts (open)
- [schema-raises-pinned-bound](schema-raises-pinned-bound.md): A larger `clip` or `max_weight` raised the first task's bound
- [scrub-revives-expired-results](scrub-revives-expired-results.md): `repair --scrub` brought expired results back
- [sealed-round-skips-reboot-wait](sealed-round-skips-reboot-wait.md): A sealed round skipped the wait after a reboot
- [second-migration-fails-audits](second-migration-fails-audits.md): After a return to 0.5.0, the next migration left its last rounds unauditable
- [second-recovery-reuses-rounds](second-recovery-reuses-rounds.md): Two recoveries from one copy used the same round numbers
- [second-recovery-undoes-revocation](second-recovery-undoes-revocation.md): After two recoveries, an earlier `revoke --undo` cancelled a later revocation
- [second-reshape-wedges-trainer](second-reshape-wedges-trainer.md): A second reshape stopped the trainer for good
- [second-store-stops-intake](second-store-stops-intake.md): `add-store` stopped the intake of a deployment with one store
- [second-sum-after-revert](second-sum-after-revert.md): A round gets a second sum after a revert with memory (open)
- [second-tls-rotation-cuts-off-balancer](second-tls-rotation-cuts-off-balancer.md): A second TLS rotation cut off both load balancers
- [second-tls-rotation-locks-out-kotlin](second-tls-rotation-locks-out-kotlin.md): A second TLS rotation locked out Kotlin phones on the JVM
- [seed-1085](seed-1085.md): Seed 1085: hopeless repairs were repeated at their full size
- [seed-1190](seed-1190.md): Seed 1190: each abort of an unreadable round waited for one node's second turn
- [seed-4008125](seed-4008125.md): The simulation timed out on a retired task's last round
- [seed-5009764](seed-5009764.md): A recovery cannot serve a reshaped task whose first spec is lost (open)
- [seed-700282](seed-700282.md): The simulation reported that a backup did not bring back an outcome
- [seed-701905](seed-701905.md): A round got no result with one replica's disk full and another replica cloned
- [seed-701959](seed-701959.md): Devices failed with `stale_round_keys` while the ledger refused writes
- [selection-seed-bias](selection-seed-bias.md): An aggregator chooses among selection seeds (open)
- [separate-hosts-copy-after-recovery](separate-hosts-copy-after-recovery.md): On separate hosts, a copy from just after a recovery published again
- [server-wheel-builds-test-enclave](server-wheel-builds-test-enclave.md): The package onesum-server could not be installed
- [shared-bucket-loses-updates](shared-bucket-loses-updates.md): One task deleted another's checkpoints
- [shared-cluster-lengthens-round](shared-cluster-lengthens-round.md): A Python test depended on the files that ran before it
- [shipped-cache-lacks-catalogue](shipped-cache-lacks-catalogue.md): The shipped cache refused the catalogue and every schema
- [short-missing-mount-aborts-round](short-missing-mount-aborts-round.md): A mount that was missing between two checks caused the automatic abort
- [short-outage-collapses-intake](short-outage-collapses-intake.md): A short outage collapsed intake
- [side-by-side-drops-revocations](side-by-side-drops-revocations.md): The side-by-side upgrade dropped every revocation
- [silent-cache-costs-phone-its-round](silent-cache-costs-phone-its-round.md): A silent cache made a phone discard its trained update
- [silent-cache-makes-phone-miss-round](silent-cache-makes-phone-miss-round.md): A silent cache cost a phone two minutes for each transfer, and so its round
- [silent-store-stalls-restore](silent-store-stalls-restore.md): With one silent store, `restore` took 3 s for every four blobs
- [simulate-waits-on-halted-task](simulate-waits-on-halted-task.md): `simulate` waited on a halted deployment until its timeouts
- [simulation-excuses-lost-refusals](simulation-excuses-lost-refusals.md): The simulation excused two of its finds
- [simulator-close-meets-killed-quorum](simulator-close-meets-killed-quorum.md): A simulation failed when its `close` met a killed quorum
- [simulator-misses-server-time](simulator-misses-server-time.md): A simulation of a running deployment reported no server time
- [single-copy-page-is-published](single-copy-page-is-published.md): A round was published with a page of commitments on one store
- [slow-ledger-link](slow-ledger-link.md): One batch on a slow link to etcd stopped all receipts
- [slow-link-fails-every-restore](slow-link-fails-every-restore.md): A restore made no progress over a slow link
- [slow-mount-restarts-aggregators](slow-mount-restarts-aggregators.md): One slow store directory put every aggregator in a restart loop
- [slow-old-downloads-block-audits](slow-old-downloads-block-audits.md): Slow downloads of old rounds' files blocked every audit
- [slow-replicas-delay-receipts](slow-replicas-delay-receipts.md): With very slow replicas, admitted uploads waited over 3 s
- [slow-store-delays-expiry](slow-store-delays-expiry.md): One slow store stopped the expiry of results on the others
- [slow-store-hides-certificates](slow-store-hides-certificates.md): Three more searches took a slow store's blob for absent
- [slow-store-hides-published-model](slow-store-hides-published-model.md): A slow store hid a published model and a round's refusals
- [slow-store-hides-repairs](slow-store-hides-repairs.md): A slow store hid the stored repairs, so a joined replica stayed without its seeds
- [slow-store-hides-results](slow-store-hides-results.md): `remove-store` and `repair` took a slow store's results for lost
- [slow-store-hides-schema](slow-store-hides-schema.md): `remove-store` called a schema missing that a slow store had
- [slow-store-keeps-obsolete-blobs](slow-store-keeps-obsolete-blobs.md): A slow or full store was never cleaned
- [slow-uploads-shut-out-phones](slow-uploads-shut-out-phones.md): Uploads that never finish can hold every staging slot (open)
- [small-clip-norm-saturates-floats](small-clip-norm-saturates-floats.md): A model's smaller clip norm saturates floats in a schema with many integers
- [small-norm-bound-biases-clipping](small-norm-bound-biases-clipping.md): A small norm bound changed the direction of a clipped update
- [snapshot-drill-uses-live-bucket](snapshot-drill-uses-live-bucket.md): A drill from an etcd snapshot used the live bucket
- [snapshot-lets-empty-store-displace-archive](snapshot-lets-empty-store-displace-archive.md): On an old snapshot, an empty store still displaced the archive
- [snapshot-publishes-twice](snapshot-publishes-twice.md): A reverted disk snapshot gave a second sum
- [snapshot-undoes-store-move](snapshot-undoes-store-move.md): A snapshot undid `add-store` and `remove-store`
- [spent-privacy-ignores-exact-rounds](spent-privacy-ignores-exact-rounds.md): A device reported perfect privacy after a round without noise
- [sqlite-snapshot-is-shadowed](sqlite-snapshot-is-shadowed.md): The documented SQLite restore adopted an empty ledger
- [staged-owner-keys-fail-rebuild](staged-owner-keys-fail-rebuild.md): After an interrupted rotation of the owner keys, `recover --backup` signed with the old ones
- [stale-aggregator-aborts-reshaped-round](stale-aggregator-aborts-reshaped-round.md): A reconnecting aggregator aborted a round of a reshaped task
- [stale-aggregator-signs-void-batch](stale-aggregator-signs-void-batch.md): A reconnecting aggregator signed a receipt after `round_full`
- [stale-disk-marker-aborts-round](stale-disk-marker-aborts-round.md): A node that missed a disk change counted checkpoints on the mount point
- [stale-empty-ledger-status](stale-empty-ledger-status.md): `recover --backup` was refused for the ledger that it had just restored
- [stale-enrolment-server-replaces-credential](stale-enrolment-server-replaces-credential.md): A renewal replaced a valid credential with one of a retired key
- [stale-reinstatement-undoes-revocation](stale-reinstatement-undoes-revocation.md): An earlier `revoke --undo` cancelled a later revocation
- [stale-replica-hides-stores-from-recovery](stale-replica-hides-stores-from-recovery.md): One stale replica made a recovery ignore the stores
- [stale-url-ends-trainer-in-outage](stale-url-ends-trainer-in-outage.md): One stale URL turned an outage into an error that ended the trainer
- [stale-url-hides-new-epoch](stale-url-hides-new-epoch.md): In a recovered task, one bad URL ended a trainer at its start
- [stall-after-growth-delays-receipts](stall-after-growth-delays-receipts.md): After a stall of rounds from before a growth, receipts come up to a minute late (open)
- [stalled-finalizer-keeps-duty](stalled-finalizer-keeps-duty.md): A stalled finalizer kept its duty
- [stalled-model-upload-blocks-retry](stalled-model-upload-blocks-retry.md): One silent model upload blocked every publication at its node
- [stalled-tasks-hold-batch-slots](stalled-tasks-hold-batch-slots.md): Two stalled tasks held the batch slots of a task that had a quorum
- [stopped-drill-erases-live-ratchet](stopped-drill-erases-live-ratchet.md): A backup with a stopped drill's config erased the live ratchet
- [store-lost-during-removal-stalls-it](store-lost-during-removal-stalls-it.md): `remove-store` stalled if its store stopped answering during the copy
- [store-moved-back-cannot-be-replaced](store-moved-back-cannot-be-replaced.md): A store that once had a second name is refused after the replacement of its disk (fixed later)
- [stored-values-join-second-round](stored-values-join-second-round.md): An encoded update's stored values joined a second round
- [submit-ends-with-outcome-lost](submit-ends-with-outcome-lost.md): A simulated submission ended with `outcome_lost`
- [superseded-aggregator-destroys-round](superseded-aggregator-destroys-round.md): An aggregator of a replaced ledger destroyed the open round
- [superseded-replica-counts-for-receipt](superseded-replica-counts-for-receipt.md): A superseded process counted for a receipt
- [surviving-replicas-block-rebuild](surviving-replicas-block-rebuild.md): Surviving replicas ended a rebuild in a cycle of remedies
- [suspects-waits-for-paused-aggregator](suspects-waits-for-paused-aggregator.md): `suspects` took minutes beside a paused aggregator
- [swift-does-not-compile](swift-does-not-compile.md): The Swift binding did not compile
- [swift-hangs-on-password-request](swift-hangs-on-password-request.md): On Linux, a Swift phone hung after status 401
- [swift-sample-forgets-saved-round](swift-sample-forgets-saved-round.md): A Swift phone that was killed while it awaited its result never verified it
- [sybil-reads-any-update](sybil-reads-any-update.md): An aggregator with 999 credentials reads any one update (open)
- [systemd-aggregator-cannot-read-manifest](systemd-aggregator-cannot-read-manifest.md): With umask 027, no aggregator started under systemd
- [take-over-blocks-add-store](take-over-blocks-add-store.md): After a take-over, every `add-store` failed
- [take-over-ignores-listed-directory](take-over-ignores-listed-directory.md): A take-over still ignored a listed directory
- [take-over-ignores-listed-store](take-over-ignores-listed-store.md): A take-over ignored the listed bucket, and a published round was lost
- [task-end-fails-backup](task-end-fails-backup.md): A task that ended during `backup` was left out, with advice to recover
- [temporary-files-keep-keys](temporary-files-keep-keys.md): Killed commands left private keys in temporary files
- [tls-rotation-strands-unfinished-replica](tls-rotation-strands-unfinished-replica.md): A TLS rotation stranded the replica of an unfinished change
- [trainer-misses-recent-reshape](trainer-misses-recent-reshape.md): A trainer that started right after a reshape refused its schema
- [trainer-never-leaves-dead-cache](trainer-never-leaves-dead-cache.md): A trainer with a long `retry_timeout` never fell back from a dead cache
- [trainer-restart-fails-in-outage](trainer-restart-fails-in-outage.md): A named task's trainer exited if it started during an outage
- [trainer-waits-forever-for-reshape](trainer-waits-forever-for-reshape.md): A new trainer waited forever on an idle, reshaped task
- [transfer-key-outlives-import](transfer-key-outlives-import.md): A replica's memory opened a recorded export of an erased link
- [trial-reports-mislead](trial-reports-mislead.md): Three reports misled a trainer, and a simulation lacked `fetch_schema`
- [trust-file-error-leaks-url-key](trust-file-error-leaks-url-key.md): A syntax error quoted the URL key
- [trust-file-value-leaks-url-key](trust-file-value-leaks-url-key.md): An error quoted a mistyped URL key
- [trust-text-as-path-prints-key](trust-text-as-path-prints-key.md): An error quoted a trust file's text, with the URL key
- [two-empty-replicas-hide-restore](two-empty-replicas-hide-restore.md): A receipt rested on one replica
- [two-ratchets-in-one-epoch](two-ratchets-in-one-epoch.md): One epoch had two ratchets
- [two-replacements-release-twice](two-replacements-release-twice.md): Two replacements at once allowed two decisions
- [two-stores-on-one-host-lose-round](two-stores-on-one-host-lose-round.md): Two stores on one host lost a round with that host
- [unadopted-ledger-calls-expired-result-lost](unadopted-ledger-calls-expired-result-lost.md): An aggregator on an unadopted snapshot called an expired result lost
- [unbacked-task-loses-receipts](unbacked-task-loses-receipts.md): The receipts of a lost task got no public abort
- [unbound-store-blocks-first-build-upgrade](unbound-store-blocks-first-build-upgrade.md): After an upgrade from 1004ca0, no aggregator started if one store had been down
- [unknown-spec-hides-error](unknown-spec-hides-error.md): A reshape hid the real error of a submission
- [unmounted-spill-disk-restarts-node](unmounted-spill-disk-restarts-node.md): With the default spill directory, a node restarted at the unmount
- [unreachable-store-aborts-published-round](unreachable-store-aborts-published-round.md): An unreachable store turned a published round into an abort
- [unreadable-blob-stops-backup](unreadable-blob-stops-backup.md): One unreadable blob ended `backup` or `restore` for every task
- [unreadable-file-hides-certificate](unreadable-file-hides-certificate.md): One unreadable file hid a round's intact certificate
- [unready-node-denies-published-model](unready-node-denies-published-model.md): A node on an empty ledger denied a published model
- [unready-supervisor-skips-maintenance](unready-supervisor-skips-maintenance.md): `onesum up` started no added node until its host was ready
- [unstable-tests](unstable-tests.md): Unstable tests
- [unwritable-history-undoes-change](unwritable-history-undoes-change.md): A change succeeded although the history that a recovery relies on lacked it
- [up-breaks-etcd-replacement](up-breaks-etcd-replacement.md): Under `onesum up`, a replaced etcd member stayed dead
- [up-exits-on-full-disk](up-exits-on-full-disk.md): `onesum up` stopped a store whose disk was full
- [up-restarts-removed-store](up-restarts-removed-store.md): `onesum up` restarted a removed store
- [update-host-never-finishes-in-pod](update-host-never-finishes-in-pod.md): `update-host` could never finish in a pod
- [update-misses-starting-node](update-misses-starting-node.md): An update did not restart a node that was still starting
- [update-of-another-schema](update-of-another-schema.md): An update of another schema joined a round
- [upgrade-renumbers-stores](upgrade-renumbers-stores.md): An upgrade from 0.3.0 renumbered healthy stores
- [upgraded-enclave-attests-old-binary](upgraded-enclave-attests-old-binary.md): Rounds attested the old binary after an enclave upgrade
- [upgraded-launcher-rejects-pinned-enclave](upgraded-launcher-rejects-pinned-enclave.md): After an upgrade within 0.3, no replica started again
- [upload-gives-up-despite-progress](upload-gives-up-despite-progress.md): An upload gave up despite its progress
- [upload-group-sticks-to-failing-aggregator](upload-group-sticks-to-failing-aggregator.md): One aggregator that got no bodies stopped every upload of a small task
- [upload-waits-for-storage-twice](upload-waits-for-storage-twice.md): An upload's storage timeouts added up
- [values-leak-across-rounds](values-leak-across-rounds.md): Values leak across rounds
- [verifier-misread-delegates](verifier-misread-delegates.md): The independent verifier could not read a policy with a delegate
- [verify-accepts-unloadable-sum](verify-accepts-unloadable-sum.md): `onesum verify` accepted a `sum.npy` that NumPy cannot load
- [verify-model-accepts-replaced-tensors](verify-model-accepts-replaced-tensors.md): `verify-model` accepted invented tensors without reporting them
- [verify-rejects-migrated-reshaped-bundle](verify-rejects-migrated-reshaped-bundle.md): `onesum verify` rejected the bundles of a migrated and reshaped task
- [version-1-schema-is-rescaled](version-1-schema-is-rescaled.md): One device could rescale the mean of a version 1 schema
- [voided-attempt-hides-receipt](voided-attempt-hides-receipt.md): A void attempt hid its receipt from a rerun
- [wait-ends-after-short-outage](wait-ends-after-short-outage.md): A wait failed in an outage of 30 s that followed the outcome
- [wait-forgets-recovered-url](wait-forgets-recovered-url.md): A wait never returned to a URL that had recovered
- [waiting-follower-hides-next-round](waiting-follower-hides-next-round.md): `next_round_number` raised while another thread waited in the follower
- [withheld-roster-change-splits-devices](withheld-roster-change-splits-devices.md): A withheld roster change split the devices
- [witness-body-memory](witness-body-memory.md): A body that arrived a byte at a time exhausted memory
- [witness-connection-lockout](witness-connection-lockout.md): Slow bodies without a credential locked out every device
- [wrong-digest-gets-model](wrong-digest-gets-model.md): A closed round served its model under a wrong digest
- [zero-update-receipt](zero-update-receipt.md): A saved all-zero update could not recover its receipt
- [zero-updates-expose-new-device](zero-updates-expose-new-device.md): Zero updates filled the floor, and a sum was one device's update
- [zone-loss-overload-never-ends](zone-loss-overload-never-ends.md): Overload after a zone's loss outlasted the loss

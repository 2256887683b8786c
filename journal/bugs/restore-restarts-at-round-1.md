# A restore succeeded on a deployment that had restarted at round 1

**Found by** a model-run test of restores.

**How it showed.** Every data directory was lost. The nodes were started, and `restore` succeeded with a backup of rounds 1 and 2. Round 1
was then published again: its sum had been 8,000, and became 9,000.

**Cause.** Only a device's certificate was ever compared with the replicas. Those of a backup and of the stores were just files, and the
ledger's was relayed to the replicas, which adopted it.

**Fix.** `recovery/history.rs` applies one rule to a certificate from any source. If it is ahead of the ledger, it is stored there as the
pending witness, which stops intake and finalization. Once three replicas answer, it is deleted or becomes a halt. So an outage of the
replicas no longer loses the evidence, also not a device's. `restore` fails on a halted task and names `recover`. Each start checks the
ledger's certificate before anything relays it, and then lists the stores' certificates from the pending round on and at the start of the
next epoch. The leader repeats that listing every 20 s, for a store that was down.

**Test.** `restoring_rounds_that_the_replicas_lack_halts_the_task` in `tests/service/histories.rs`. For the other sources, in the
aggregator's `tests/halts.rs`: `reverted_replicas_halt_if_only_the_ledger_or_only_a_store_has_a_later_outcome`,
`a_stored_certificate_of_an_unknown_epoch_halts_only_if_the_replicas_signed_it` and
`a_witness_that_arrives_during_an_outage_of_the_replicas_halts_after_it`.
`restoring_rounds_that_the_replicas_lack_halts_the_task` fails without the fix.

**Cost.** A new ledger record, `head/witness`. A node now needs a majority of the archive to finish starting, so without one it serves no
receipt or result either. A start and each scan take four listings. Replicas that were all reverted behind an intact ledger now need a
recovery, where they used to adopt its outcome.

**Rejected and failed attempts.** Writing the backup's certificate as the ledger's last outcome looks simpler, but the probe would relay it,
and replicas adopt any valid certificate, also one of another ratchet.

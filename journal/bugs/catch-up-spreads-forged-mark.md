# One lying replica aborted rounds once another host rebooted

**Found by.** A model-run test of the replicas.

**How it showed.** A replica reported a ledger mark and a watermark of 60,000 members under a key of its own. After another replica's reboot, the aggregators aborted a round of 1,000 receipts, and later rounds without any reboot.

**Cause.** A catch-up adopted the peers' highest values without checking a signature. Two replicas then named the false key, which counted as two witnesses. The false watermark also displaced the true one.

**Fix.** A catch-up lists the receipt keys, and the replica adopts only what they signed for that task. The keys of the log's policy now count even if a restored ledger lacks them. Any other key needs the marks of more replicas than can be faulty, which is three of six, and those marks are independent again. [The decision](../fencing-delayed-writes.md) says why that rule stays.

**Cost.** The enclave's calls have version 11. A catch-up verifies one signature for each offered value.

**Test.** `a_forged_mark_and_watermark_abort_nothing_after_a_reboot_or_a_join` in the aggregator's `tests/replica_health.rs`, and `catch_up_adopts_no_forged_value_and_no_watermark_of_another_task` in the enclave's `catch_up.rs`.

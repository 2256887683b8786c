# After a restore, audits of an ended task's last rounds in the backup fail (open)

**Found by.** A model-run test of restores, on real processes.

**Symptom.** A created task ran over 20 rounds after its last backup, and ended. The ledger and the stores were then lost and restored. `onesum result` reported the commitments of a restored round as missing.

**Cause.** The aggregator expires the pages by the task's last round. A client needs the certificate of a round that is 20 later, and those were lost.

**Workaround.** Pass `--without-commitments`.

**Not tried.** Expiring an ended task's pages by the last certificate that the service has.

**Test.** `test_an_audit_of_an_ended_task_passes_after_a_restore` is an expected failure.

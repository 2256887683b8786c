# The first upgraded aggregator stopped all others

**Found by.** A model-run test of the deployment procedures.

**Symptom.** One aggregator of dcf348c joined two of 73a71b8. Both exited for good, and so did the third once it was reverted.

**Cause.** Each ledger record has its own version, and a process writes the latest at once. Nothing said which release a ledger as a whole belongs to.

**Fix.** The version of `head/schedule` now does. Every program of every release decodes that record before it writes. This release refuses versions 1 and 2
and names `onesum migrate`, so the old nodes go on and the host can be reverted. `migrate` writes version 3 as its last step. The old releases refuse that,
and since each batch requires the schedule's revision, an old aggregator that was overlooked cannot add a member.

A new record would not have stopped the old releases, which ignore unknown keys. Negotiating formats would allow a rolling upgrade, but the replicas' calls changed too.

**Tests.** `programs_refuse_an_unmigrated_deployment_before_they_write` and `migration_raises_the_format_versions_and_is_then_a_no_op` failed before the fix.

**Cost.** A stop for the upgrade. A ledger snapshot from before it needs `migrate` again.

# After a restore of the ledger, the largest `retained_rounds` lapsed at once

**Found by** two model-run tests, of the core and of the operator's tools.

**How it showed.** Two aggregators retained 2 and 8 rounds. In round 20 the ledger was lost, or restored from round 1. The first node then deleted rounds 13 to 18 from every store, before the second had returned.

**Cause.** A setting lapses `2 * retained_rounds` after its renewal, but the marks followed only changes of the value. So the setting came back with its first round, and had already lapsed.
The fixes for [an old snapshot](old-snapshot-forgets-largest-retention.md) and [a lost ledger](lost-ledger-forgets-largest-retention.md) had been tested only on young tasks.

**Fix.** A later renewal counts as a record that a mark or a ledger lacks, so each gets it from the other. A smaller setting no longer lapses while it holds the latest renewal, or a healthy ledger would look restored.

**Rejected.** Renewing every setting when the ledger catches up with the replicas. A recovery moves the pending round without that step.

**Cost.** Each renewal rewrites the marks: once per node in `retained_rounds`. A restore renews the setting of a removed node.

**Tests.** `the_largest_setting_does_not_lapse_because_the_ledger_lost_its_renewals` in the aggregator's `tests/retention.rs`, and `the_lapse_of_a_smaller_setting_is_no_loss`.

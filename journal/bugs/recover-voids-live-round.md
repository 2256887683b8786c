# `recover` voided a healthy round when it could not reach the aggregators

**Found by** a model-run test of recoveries.

**How it showed.** With a changed `listen`, `recover` succeeded without `--force`, and a round with 1,000 receipts ended in a gap.

**Cause.** A failed probe counted as a halt, and as the absence of a due restore.

**Fix.** Neither check rests on reaching an aggregator. The command refuses while the round's clock in the ledger advances. It also asks the
replicas itself, refuses if they name another ledger or a later epoch, and begins the gap after their latest outcome.

**Test.** `recovery_refuses_a_running_task_whose_aggregators_it_cannot_reach` and
`recovery_refuses_a_ledger_that_the_running_replicas_do_not_name` in `tests/service/histories.rs`.
`recovery_refuses_a_running_task_whose_aggregators_it_cannot_reach` fails without the fix.

**Cost.** `recover` takes 3 to 8 s more. If neither aggregators nor replicas answer, it cannot see that a restore is due; lost revocations
are then [reported in the new epoch](recover-drops-revocation.md).

# A restore drill stopped the live task

**Found by** a reading of the documents, and then a model-run test of recoveries.

**How it showed.** A drill had its own ledger and stores, but the live replicas. Its `restore` stopped the live aggregators, and a round
with 1,000 receipts got no sum.

**Cause.** An adoption always superseded the marked ledger, and never asked whether that was in use.

**Fix.** `restore` first sets a flag in the marks that name another ledger. An aggregator on that ledger clears the flag with its next
probe, and the command then fails. To move a task on purpose, stop its aggregators.

**Test.** `another_ledger_is_not_adopted_while_an_aggregator_uses_the_marked_one` in the aggregator's `tests/ledger_marks.rs`.
`aggregators_on_an_empty_ledger_and_on_a_current_copy_harm_no_round` adopted a ledger beside a running aggregator. It now expects the
refusal, and then adopts while that aggregator is paused.
`another_ledger_is_not_adopted_while_an_aggregator_uses_the_marked_one` fails without the fix.

**Cost.** Adopting a new ledger takes 8 s more. If every live aggregator is down or cut off for all that time, a drill is indistinguishable
from a restore.

**Rejected and failed attempts.** A heartbeat in the mark would cost each replica a disk sync every few seconds, forever. An option for
every adoption that aborts a round would be needed in nearly every real restore, and so would be in the drill's commands too.

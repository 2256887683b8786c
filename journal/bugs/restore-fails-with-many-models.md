# A ledger with 63 or more assigned models could not be restored

**Found by** a model-run test of restores.

**How it showed.** Every `restore` failed, since its transaction had 133 operations and the limit is 127. The task stayed down.

**Cause.** All lost assignments were written in one transaction, with two operations each.

**Fix.** They are written 63 at a time. An adoption raises the generation only after the last, so an interrupted one loses none.

**Test.** `every_permitted_model_assignment_returns_to_a_restored_or_new_ledger` in the aggregator's `tests/ledger_marks.rs`.
The test fails without the fix.

**Cost.** None.

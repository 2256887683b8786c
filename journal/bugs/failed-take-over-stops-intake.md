# A failed take-over made every aggregator unready

**Found by** a model-run test of the operator's tools.

**How it showed.** `restore --take-over-stores` named one bucket that did not answer, and failed. The aggregators then refused their three stores, whose count differed from the ledger's.

**Cause.** The command replaced the count before it had reached any store.

**Fix.** It replaces the count only if every listed store has answered.

**Cost.** A take-over that changes the number of stores needs all of them from its start. It has always needed them to succeed.

**Test.** `a_take_over_of_an_unreachable_store_leaves_the_task_its_stores` in the aggregator's `tests/store_commands.rs`.

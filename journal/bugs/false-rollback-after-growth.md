# Devices reported a rollback after a growth and a roster change

**Found by.** A model-run test of the README's known limits.

**How it showed.** With two of the first four replicas down, a roster change made `submit` raise `RollbackError`, which tells the operator to run `onesum recover`. Nothing had been reverted.

**Cause.** The open round's announcement could not be renewed under the new link. Aggregators served the old one beside the new chain.

**Fix.** An aggregator is unready while the presented round's announcement is under another link than the ledger's last, so devices get `unavailable`.

**Cost.** After each roster change, an aggregator refuses new uploads until it has renewed the announcement, which takes one probe.

**Test.** `test_a_round_from_before_a_growth_pauses_without_two_of_its_replicas` in `tests/system/test_paused_rounds.py`.

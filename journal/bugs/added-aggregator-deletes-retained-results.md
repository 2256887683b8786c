# An added aggregator deleted retained results

**Found by.** A model-run test of storage, on real processes.

**How it showed.** Every aggregator had `retained_rounds = 5000`. One from `add-aggregator` had 480, and deleted older results from all
stores when it led.

**Cause.** Each node deleted by its own setting, and `add-aggregator` used the value from `init`.

**Fix.** Each node records its setting in `head/retention`, and the largest applies. A setting lapses after twice its own count of rounds
without a renewal, so a removed node does not pin results forever. `add-aggregator` copies the shared settings of an existing aggregator.

**Test.** `tests::retention::a_node_keeps_the_results_that_a_stopped_node_retains`.
The test fails without the fix.

**Cost.** One ledger write per round. A lower value applies only once every aggregator has restarted with it.

**Rejected.** One value that a new command sets. Edits of `config.toml` would silently have had no effect.

# After a growth to six, an outage of two replicas aborted rounds

**Found by.** A model-run test that checked the devices' history under faults.

**How it showed.** Two of the first four replicas stopped for 65 s. No upload got a receipt, but the aggregators stayed ready and the clock ran, so a round with 300 receipts was aborted.

**Cause.** Readiness required four of the roster's six replicas. A round that was described before the growth needs three of the first four.

**Fix.** Readiness also requires the open round's own quorum, among the replicas that have its seeds. Stopping the clock after a failed certification was rejected: an aggregator without uploads would go on counting, and one device's disputed upload could hold the round open.

**Cost.** None.

**Test.** `test_a_round_from_before_a_growth_pauses_without_two_of_its_replicas` in `tests/system/test_paused_rounds.py`.

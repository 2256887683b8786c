# The threshold of `FaultTolerantFedAvg` ignored nodes that missed the deadline

**Found by.** A model-run test on a real SuperLink.

**Symptom and cause.** A mean was applied below `min_completion_rate_fit`, since only error replies counted as failures.

**Fix.** Silent nodes count too, less the members that have not replied. They do not if more nodes replied than the round has members: it then selects only some, and a silent node may be among the others.
The script that found the bug still fails. It has 1,000 members from outside Flower, which the server cannot tell from its two silent nodes.

**Cost.** Such a strategy discards more means.

**Test.** `test_stragglers_count_against_the_completion_rate` failed before the fix. `test_no_late_member_or_unselected_node_is_a_straggler` covers the count.

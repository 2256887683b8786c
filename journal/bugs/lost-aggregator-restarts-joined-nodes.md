# The loss of one permanent aggregator restarted every joined one

**Found by.** A model-run test of keys and upgrades.

**How it showed.** At their next renewal, all joined aggregators drained at once, and none was ready for over 45 s.

**Cause.** The reply had the answering aggregator's own `listen` and `zone`, and the node restarted after any difference.

**Fix.** The server clears each host's own settings, with the function that the node sets them with. The trust file, which differs with a host's age, is no longer compared.

**Cost.** None. A real change, such as a new receipt key, still restarts the nodes within 15 s of each other.

**Test.** `test_a_joined_aggregator_outlasts_the_one_that_admitted_it`.

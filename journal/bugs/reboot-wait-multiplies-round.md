# One restart made the wait after a reboot lengthen a round exponentially

**Found by.** A model-run test of the known issues.

**How it showed.** With rounds of 2 s, the deadlines were 4, 8, 12, 16, 32, 64, 80 and 160 s. The round ended 79 s after `onesum confirm`.

**Cause.** The wait stored its deadline as the round's duration, and a loss adds one duration to an underfilled round.

**Fix.** The wait has its own field. See [the design](../round-duration-facts.md).

**Cost.** The clock record has version 5.

**Test.** `the_wait_after_a_reboot_adds_at_most_eight_durations_at_a_time_after_a_loss`.

# A recovery took its round duration from an extended round

**Found** by a model's reading, and reproduced in the aggregator's tests. The wait after a reboot had doubled the open round's duration, and on separate hosts `recover` would have given that to the new epoch's first round.

**Cause.** No aggregator's config is at the authority, so the command reads the open round's duration, which that wait raises without a bound.

**Fix.** During a wait it uses the deployment file's duration.

**Test.** `every_announced_round_opens_during_the_wait_and_the_last_keeps_its_clock_running`.

**Cost.** If the wait has ended and its extended round is still open, the first round is that long too. `onesum close` ends it.

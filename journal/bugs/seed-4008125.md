# The simulation timed out on a retired task's last round

**Found by.** A run of new seeds of the deterministic simulation, as seed 4008125 of `ce71973d`.

**How it showed.** After a loss of the ledger, the script waited 280 s for the outcome of round 14 of a retiring task.

**Cause.** The script's timeout was wrong. The script had closed 13 rounds of 30 s within 14 s, and each close gives the remaining time to the next round. So round 14 could not end before 420 s, and the script closes no round of a retired task.
With more time, the round ended by itself at 496 s, and every check passed.

**Fix.** The timeout of that step grows by 30 s for each round that the script has closed in a retired task with an unfinished round. It is unchanged in every other case.

**Test.** The seed itself, which passed with this change.

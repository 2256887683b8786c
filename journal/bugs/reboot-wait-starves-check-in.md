# The wait after a reboot starved devices that check in

**Found** by a model-run test of [that wait](snapshot-publishes-twice.md). After a power loss, 3,000 live devices got no receipt in 80 s, so the wait never ended.

**Cause.** The wait stopped the clock of the round after the interrupted one. A device whose training outlasts a round is given a later round, which never opened. And an upload time is a distance from the deadline, which never came closer.
The design had considered only devices that upload at once.

**Fix.** Clocks keep running and rounds close. Only the last round that can take uploads does not: at each deadline its duration doubles, by at most eight rounds, which exceeds the longest training time.

**Test.** `every_announced_round_opens_during_the_wait_and_the_last_keeps_its_clock_running`.
The test fails without the fix.

**Cost.** An announced deadline is never taken back, so that round may last up to eight durations past the end of the wait. `onesum close` ends it.

# A wait failed in an outage of 30 s that followed the outcome

**Found by.** A model-run test of the command line.

**Symptom.** `result --wait` and `audit --wait` exited with 1, although a wait is promised five minutes.

**Cause.** Only the poll for the outcome used `outage_timeout`. The downloads after it, and a follower's first request for each next round, had `retry_timeout`.

**Fix.** They use it too. A call that finds its outcome at once has not waited, and still fails after `retry_timeout`: waiting is Python's default, also for old rounds.
A first version lacked that exception for a follower's first call, and an existing Python test took five minutes.

**Cost.** Such a call reports a lasting outage after five minutes instead of 15 s.

**Test.** `only_a_call_that_has_waited_outlasts_an_outage_after_the_outcome` and `a_follower_outlasts_an_outage_between_two_rounds` failed before the fix.

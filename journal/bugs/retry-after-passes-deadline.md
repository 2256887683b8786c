# `Retry-After` sent devices past the deadline

**Found** by a model-run load test with 7 s rounds. After a replica outage, idle nodes answered `overloaded` with up to 30 s, and 51 to 69% of on-time devices got a receipt.

**Cause.** Each refusal moved the next one's retry later, up to 30 s, whatever the round had left.

**Fix.** The delay is at most half of the round's remaining time, and [later a quarter](jitter-delays-retry-past-deadline.md).

**Test.** `a_refused_device_is_told_to_retry_before_the_deadline` got 30 s with 25 s left before the fix.
On real processes with paused replicas and 14 s rounds, the longest of 5,000 delays fell from 21 s to 5 s. The load test was not repeated.

**Cost.** A device that is refused throughout a round's last minute retries about five more times.

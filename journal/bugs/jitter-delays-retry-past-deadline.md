# After an outage, devices that had been refused returned too late

**Found by.** A model-run test of the failure table, in which up to 218 devices got `round_closed` after a paused SQLite commit.

**How it showed.** The ledger was locked for 10 s, under 70 devices a second. The round then stayed open for its remaining 4 or 10 s, yet 74 and 76 devices got `round_closed`.
Each verdict was true: the members were exactly the devices with a receipt, and the sums were exact.

**Cause.** [`Retry-After` was up to half of the remaining time](retry-after-passes-deadline.md), and the client's jitter doubles it at most. The round's clock stood still during the outage, so the last refusals still had that length.

**Fix.** It is at most a quarter, which also helps earlier clients. In one more run, which also had [the fix of readiness](idle-node-ignores-unwritable-ledger.md), no device was refused.

**What remains within the promises.** The client's own backoff takes up to 4 s, so a device can miss a round that has less left after an outage. On a slow ledger, so can an upload whose commit takes more than 0.6 s past the deadline.

**Cost.** A device that is refused throughout a round's last two minutes retries about twice as often.

**Test.** `a_refused_device_is_told_to_retry_before_the_deadline`, whose limit is halved.

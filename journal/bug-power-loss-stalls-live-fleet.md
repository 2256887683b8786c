# A power loss can leave results waiting for an operator

**Found** by a model-run test of [the wait after a reboot](bug-snapshot-publishes-twice.md), which introduced it. It is open, and `reproductions/history/power-loss-stalls-live-fleet.py` shows it.

**Cause.** Most selected devices had uploaded before the power failed, and the trainer assigns the next model only after the result. No round can then gain the 1,000 uploads that end the wait.

**Why it stays.** The 2,800 live devices did fetch the open round, but that request is anonymous. One poller without a witness would pass for a fleet, and the second sum would return. A timeout has the same flaw.
A delay that an alert names and `onesum confirm` ends is the lesser fault.

**Fix to try.** A request that a device signs over a nonce of the wait, after it has checked its witness, and that any enrolled device may send. It needs a protocol change in every client.

# A lookup called a witnessed round aborted

**Found** by a model-run test of the clients. A member verified round 1, and the service was then restored from an earlier copy and recovered. `fetch_receipt` and `upload` reported the round as aborted,
and so did `fetch_result` after the device's next submission.

**Cause.** Only the reply to an outcome request was compared with the witness. And the first outcome of the new epoch replaced the one that proved round 1.

**Fix.** Every call that ends in a gap compares it with the device's record, and gives `outcome_lost` for a witnessed round. The device keeps the last witnessed round of each ended epoch.

**Test.** `a_witnessed_round_is_never_reported_as_a_gap`.

**Cost.** The field `ended_epochs` in version 4 of the device file, with one entry per recovery.

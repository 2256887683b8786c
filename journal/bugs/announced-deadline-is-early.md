# `remaining_ms` stayed half a second short, and uploads started after it

**Cause.** Devices were told an [upper bound](announced-deadline-moves-earlier.md) of the intake time, while admission used the lower one. After a start or a pause the upper bound
fell only to a record's time plus its greatest possible age, which was a whole renewal of the lease.

| Option | Verdict |
|---|---|
| Only admit by the upper bound | It keeps the promise, but costs such a round half a second |
| Take a record to be as old as one poll | Wrong by the latency of the commit and of the watch, and the bound would keep the worst such error |
| A new field in the clock record | It needs a migration |
| Let `tick_count` grow by the milliseconds for which the writer has known the previous record | Chosen, with the first. Records of earlier releases, which grow by 1, remain correct |

The bound starts from the last *linearizable* read that lacked the previous record. A node whose estimates are over 0.2 s apart makes such a read at every poll.

**Result**, one run each. The first round closed 0.15 s after its announced deadline instead of 0.64 s. After a follower's pause across a close, the nodes' deadlines differed by 0.007 s instead of 0.40 s.

**Cost.** Uploads stop starting up to about 0.1 s earlier than before.

**Tests.** `the_announced_deadline_is_within_a_poll_soon_after_a_start_or_a_pause` and `no_upload_starts_once_the_announced_time_has_run_out`.

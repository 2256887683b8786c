# The preemption of slow uploads aborted a round of honest devices

**Found by.** A model-run test of [that attempt](slow-uploads-shut-out-phones.md), on real processes.

**How it showed.** One aggregator had 555 slots, and rounds of 130 s. 550 devices needed 72 s each, and 520 later ones 20 s. Without preemption all 1,070 joined. With it, 180 slow ones lost their uploads, and the round was aborted with 890 members.

**Cause.** The limit of an eighth counted only the slots that were free or under 5 s old. So every 5 s a further eighth of the slow uploads was preempted, although they would have finished in time. The unit test had devices of only one rate.

**Fix.** The preemption is removed.

**Test.** `slow_uploads_that_pause_or_restart_once_keep_their_slots` in `onesum-aggregator` runs under the floor again, where the preemption had failed it.

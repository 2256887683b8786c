# Two stalled tasks held the batch slots of a task that had a quorum

**Found by.** A model's reading of [the shared slots](../batch-slots.md), and then a model-run test on real processes.

**How it showed.** Two tasks had rounds from before `add-replicas`, and a third was created after it. Two of the first four replicas were paused, and each earlier task got 80 uploads.
In one of two runs, an upload of the third task that began 5 s later took 4.8 s. Without those uploads, each took at most 0.1 s. No receipt was lost.

**Cause.** A round from before a growth has four signers, so its batches waited for the paused replicas until the timeout of 10 s. One task can hold 32 of the process's 48 slots, so two can hold all.
Such a task becomes unready, but repeats the batches of the uploads that it has admitted.

**Fix.** A batch of such a round returns its slots of the process once the probes find too few of its signers. It keeps those of its task. With the fix, no upload took over 0.2 s, in one run.
Until the probes have failed, which takes about 3 s, the other tasks can still wait.

Returning the slots of every slow batch was rejected: when all tasks stall, each would then queue 32 slots' worth at the paused replicas.

**Test.** `two_tasks_with_rounds_from_before_a_growth_do_not_block_a_third`.

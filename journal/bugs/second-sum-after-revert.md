# A round gets a second sum after a revert with memory (open)

**Found by.** A model derived it from the fixes for [reverted disks](snapshot-publishes-twice.md).

**How it shows.** The replicas' disks and memory return to a moment at which a round had 1,000 members. The round has been published with 1,001, and is published again. The two sums differ by one update.

**Why no fix is possible.** After the revert, the replicas can read only what they would read after a pause of the same length. After a pause they must publish the round, since a fault may only delay a result.
So they publish it after the revert too, unless they hear from something that was not reverted. [The earlier analysis](memory-image-publishes-twice.md) lists those witnesses. The service uses each one that speaks, and nothing can make one speak.

A second search found three more options.

| Option | Why it is no fix |
|---|---|
| Abort every round that was open across a jump of the clock | A revert can set the clock too, and an ordinary pause or restart would then lose receipted updates |
| The hypervisor's generation id, which changes at a restore | Whoever reverts the machine supplies that id, and containers and physical hosts have none |
| Fresh randomness in each release | The second sum is exact whatever masked it |

**Test.** The expected failure `test_a_reverted_host_publishes_no_second_sum` in `tests/system/test_known_issues.py`. Its control reverts only the disk, and halts.

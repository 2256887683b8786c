# Fewer serial steps from the close to the outcome

## Problem

At 2,000,000 values and three nodes, a trace on a loaded host gave 394 ms from the close to the outcome. Reading and adding the
checkpoints took 162, and unmasking, verifying, encoding and storing 175. The replicas took only 45.

## Changes

| Change | Gain |
|---|---|
| Check and add a checkpoint in one parallel pass, without a copy | CPU for one: 11.5 ms (10.9-12.3) to 1.6 (1.4-1.7), three runs on a loaded Zen 4 VM |
| Take the sum of the commitments from the replicas | No decoding, which took 9.5 µs a member, or 0.27 s of CPU at 28,000. It costs one more round trip, beside the reads. |
| Read checkpoints while the final watermark is stored | At most the watermark's 10 ms in that trace |
| Touch the sum's pages during the first read, and read during each addition | Not timed by itself |
| Multiply the generators beside the ring hash, and compute the digest beside both | Not timed by itself |
| Encode and store the result while it is verified | About 25 ms in a prototype, within its noise |

The whole was not timed with these changes: the host's load average was over 200.

A result that fails verification now leaves a file that no outcome names. It expires with its round.

## One retry

A mismatch was computed again in two nested places, so a round could read every checkpoint four times. Now there are two computations at most.
Repeating only the unmasking would be cheaper, but a masked sum that is damaged in memory after its digest would then abort a round that the
stores can still publish. A transient fault in each of the two computations now aborts the round.

## Not built

- **Huge pages for the sum and the result.** They gained 55 to 115 ms in the prototype. But on the same kind of VM a fresh huge page
  that the host must back cost four times as much as small ones, so they need a measurement on an idle machine.
- **Adding checkpoints in a tree.** One finalizer still reads one checkpoint for each process.

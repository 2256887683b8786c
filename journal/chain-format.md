# The chain that devices verify

**Problem.** The log's links named a roster by its digest, and the tasks' boundaries by a Merkle root. A device then needed three kinds of documents for each link, which an aggregator
had to archive: the replicas' state holds only the latest roster and boundaries. [The specification](../spec/protocol.md#chain) has the result.

| Option | Bytes for each link, with one task and with 64 | What must be archived |
|---|---|---|
| Digests, with a roster and a boundary proof beside each link | About 1,250 for both, by the design's estimate | Each roster and each link's boundaries. Their loss makes old outcomes unverifiable |
| **The whole roster and all boundaries in the link** | 1,107 for a genesis; 80 more for each task, so about 6,100 | Nothing: a certified state has the whole chain |

The second was built. Links are rare, and one document serves the replicas, the ledger, a bundle and a witness. A device also learns the ids and the progress of the deployment's other tasks.

## Which link certifies what

The first rule was that a statement verifies only under the last link of its round. That is right for an outcome, and wrong for a batch: its proofs are not stored, so a roster change
would have aborted every open round. A descriptor or a batch therefore counts under any link since its round was described, which is up to eight rounds before a change.
A device still seals only to the keys of the last link. `a_certificate_outlives_its_roster_only_in_the_rounds_that_were_described` fails under either simpler rule.

## The task digest

In releases 0.3 and 0.4, each recovery changed the task digest, and so every receipt, assignment and descriptor named an epoch. A recovery now skips to a new range of round numbers, which already
separates the epochs. So the digest is the task id for good, and a migrated task keeps its trust file. Only a device confirmation still names the epoch.

## What an audit lost

Entries of version 2 had commitments, so an auditor could add them up. Version 3 has one commitment for each row, 8 kB for 2,000,000 int32 values, and the member list would grow 34 times.
The list holds digests instead, and the row sums rest on the two verifiers of each batch.

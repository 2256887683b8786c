# Fencing delayed writes, and trusting the replicas' evidence

Three bugs lost receipted rounds in the same way: a write that cannot be undone rested on evidence that had become outdated, or that nobody had verified.
They are [the orphaned batch](bugs/paused-aggregator-commits-orphaned-batch.md), [the superseded aggregator](bugs/superseded-aggregator-destroys-round.md) and [the forged mark](bugs/catch-up-spreads-forged-mark.md).
A check before a write races with a pause, so each fix makes the write itself conditional. The options were compared by reasoning, and none was timed.

## A batch and the replicas that certified it

| Option | Verdict |
|---|---|
| Drop a batch that is older than some seconds | The process can pause between that check and the append. |
| Record the log's epoch in the ledger, and require that a batch's epoch is not lower | If the replicas are reverted across a join, the ledger's number is above theirs, and no batch is ever appended. It also needs a record format, and a write for each roster change. |
| An empty key, whose version an append requires | Chosen. It orders a certification after a join without comparing numbers, and it is the pattern of the revocation fence. |

The feeder writes the key only for a process that is a member of the state which it holds. It once took the key of any process that had answered, so it could confirm the repair of one that joined during the feed.

## A watermark and its ledger

| Option | Verdict |
|---|---|
| The generation in each watermark | It changes the sealed state, and the new ledger must still heed the old one's watermarks, which are the evidence of lost receipts. |
| The replica decodes the mark | The enclave would depend on the ledger's formats. |
| The swap names the mark's digest | Chosen. The refusal returns the mark, so a changed mark costs one round trip. |

The first guess was to name the task's own mark. An activation replaces only the first task's, so a created task stayed exposed until an aggregator ran on the new ledger.
The condition alone does not suffice either: one authentic watermark at one replica aborts a round, and an activation needs only a quorum. So an aggregator also checks a member of every quorum, at most 4 s before a swap.
An activation follows 8 s in which no aggregator reached both its ledger and the replicas.

What remains needs two faults together: a swap that is delayed after that check for the whole activation, and that reaches a replica which missed the activation before any aggregator has replaced its mark.
The round is then publicly aborted, as it would be if the swap had arrived before the activation.
This is open, and the aggregator's `tests/delayed_nodes.rs` has an expected failure for it. No fix was built: that replica cannot tell the swap from a timely one, so the new ledger would have to tell them apart, which needs the generation in each sealed watermark.

## Which keys make evidence

| Option | Verdict |
|---|---|
| Relay only the statuses whose values verify | One unknown key in all marks would leave no peer, and no replica could start again. |
| Trust only the trust file and the policy | A host whose trust file lacks a key from before the policy would publish a round without its receipts, as [it once did](bugs/rotation-hides-restore.md). |
| The request lists the keys, and the replica filters | Chosen. A forgery never reaches a second replica, so a key in more marks than there can be faulty replicas is evidence again. |

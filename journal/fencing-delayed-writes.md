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
| Only the generation in each watermark | The new ledger must still heed the old one's watermarks, which are the evidence of lost receipts. |
| The replica decodes the mark | The enclave would depend on the ledger's formats. |
| The swap names the mark's digest | Chosen. The refusal returns the mark, so a changed mark costs one round trip. |

The first guess was to name the task's own mark. An activation replaces only the first task's, so a created task stayed exposed until an aggregator ran on the new ledger.
The condition alone does not suffice either: one authentic watermark at one replica aborts a round, and an activation needs only a quorum. So an aggregator also checks a member of every quorum, at most 4 s before a swap.
An activation follows 8 s in which no aggregator reached both its ledger and the replicas.

That left a swap which is delayed for the whole activation, and reaches a replica that missed it. That replica cannot tell the swap from a timely one, so the new ledger must.

| Option | Verdict |
|---|---|
| A restarted replica adopts its peers' later mark | It misses a replica that was paused or cut off. |
| Ignore every watermark of an earlier generation | Those are the evidence of the receipts that the new ledger lacks. |
| Ignore one that enough other replicas lack | One of those may lie, so it takes three of four. With one replica down, the round would wait. |
| Ignore the watermarks of a replica with an earlier mark | A repair of the mark, or a peer's catch-up, makes them count again. |
| The generation in each watermark, and a copy of the evidence in the ledger | Chosen. |

A replica with the new mark stores no earlier generation. So the watermarks of a quorum of such replicas include all on which an answer rests, and `activate` copies them to `head/replicas/earlier-watermarks`.
The copy is skipped for a task whose state is unconfirmed after a reboot, and then every watermark counts, as it does until the copy exists.
Three further rules keep the evidence whole: a catch-up prefers the later generation, only watermarks of the writer's generation count toward a quorum, and a mark under an unknown key also blocks a swap.

The first version raised the sealed state's version. Release 0.5.0 must still read the states after [a failed migration](bugs/failed-migration-blocks-return-to-0-5.md), so generation 0 has the earlier encoding instead, which also keeps the earlier signatures valid.

## Which keys make evidence

| Option | Verdict |
|---|---|
| Relay only the statuses whose values verify | One unknown key in all marks would leave no peer, and no replica could start again. |
| Trust only the trust file and the policy | A host whose trust file lacks a key from before the policy would publish a round without its receipts, as [it once did](bugs/rotation-hides-restore.md). |
| The request lists the keys, and the replica filters | Chosen. A forgery never reaches a second replica, so a key in more marks than there can be faulty replicas is evidence again. |

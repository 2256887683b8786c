# An aggregator on a drill's ledger erased the live ratchet

**Found** by a model-run test of restore drills. One live aggregator restarted with the etcd endpoints of a drill that had run `recover`. All four live replicas lost their state, and 1,000 receipts were in no sum.

**Cause.** A client that met a replica of an earlier epoch sent it the chain. That happened in the first probe, before any comparison with the ledger mark.

**Fix.** The client first reads the replica's mark in that replica's epoch. If it names another ledger, the replica stays, and the node is unready. There are three exceptions.

| Exception | Reason |
|---|---|
| Two replicas are in the new epoch, which has no ratchet yet or began without this replica | The old epoch has no quorum, and its survivor must not block a recovery |
| On one host, `recover` has recorded this aggregator's trust path and replica URLs | The replicas may be stopped during the command. The first version lacked this, and broke the recovery of stopped nodes on a restored ledger. |
| `recover --force`, and `recover` on separate hosts | The operator names these replicas and ends their epoch |

A contest of the old marks, as in `restore`, was rejected: it passes when every node has the wrong setting. Two replicas in the new epoch do not suffice either, since a drill that lists one live replica has three.
The enclave's calls did not change. A file copy of etcd has the original's id, and is not told apart here.

**Test.** `aggregator_on_the_recovered_ledger_of_a_drill_moves_no_replica`. It fails without the fix.

**Cost.** The ledger key `recovery-scope`. A single replica that is reverted across both a recovery and a change of the ledger stays out until its data directory is emptied.

## What the first fix missed

A model-run test of it found three more ways. The check of the ledger in `backup`, `revoke --list` and `add-store` moved the replicas, and now moves none. An unforced `recover` moved them before its comparison, and now refuses.
A one-host drill on the live ports stayed within its recovery's scope, which now covers only aggregators, until the epoch has a ratchet.

The file copy of etcd has [its own entry](drill-still-erases-live-ratchet.md).

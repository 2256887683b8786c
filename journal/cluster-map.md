# The cluster map

## Problem

Release 0.4.0 had no record of which storage belongs to a deployment. A store's id was an index into each aggregator's own list. The ledger held a
difference from that list and a count; stores held bindings, tokens and aliases; the replicas held a count of changes. Servers initialized empty storage,
so a new disk looked like a missing mount, and a move looked like a copy. Retention had the same shape: per-node settings, merged at run time.

The README listed thirteen known issues about stores and restores, and the fix for moved stores had caused one of them. A fourteenth was found by reading:
maintenance deleted on an access verdict that was up to 2 s old. With a younger task's disk mounted in a store's place, the next pass deleted that task's
checkpoint in 5 of 5 runs at 8d1ed97. The test is `maintenance_deletes_nothing_from_the_disk_of_another_task`.

## Options

| Option | Verdict |
|---|---|
| Check the binding between listing and deletion | It narrows that window, and leaves the thirteen issues. |
| Random store ids alone | A copy has the same id, which is why [the marks](ledger-marks.md) rejected them. |
| Addresses alone | They change, and an empty mount point has the right one. |
| **A label on each volume, and one versioned map that pins label and address** | Chosen. A change of either costs one command, and nothing is inferred. |

| Where the map lives | Verdict |
|---|---|
| Only in the ledger | A restore silently returns to stores that have moved. |
| Whole, at the replicas | A mark has a fixed size, and the number of stores has none. |
| **In the ledger and on every store, with its version and digest at the replicas** | Chosen. An old ledger is detected, and repaired without an operator. |

What each part ends by itself:

| Part | Ends |
|---|---|
| The store checks the label in every request | The deletion above; writes to an empty mount point; a second task on the same store |
| A move gives a new volume id, in the map | The three issues with moved stores |
| Endpoints in the map | Commands and aggregators on a file copy of etcd |
| No abort for an absent checkpoint | The abort by stores on recent copies of their disks, which no label can detect |
| The first retained round in the mark | Expired results that were reported as lost |

The aggregator's library and `onesum-state` no longer have store bindings, identities, tokens, counts, endpoint records, the recovery scope, the ledger's permit, the
ledger's marker file or per-node retention.

## Details

**The stores get each map before the view does.** A separate task that followed the view would have left a moment in which a commit saw a drain that its
store set did not. The commit path had a polling loop for that moment, and has lost it.

**The retention boundary is computed, and recorded only at a change of the map.** Recording it in the ledger before each deletion would stop deletions on a full
ledger disk. Having every aggregator mark it would cost each a write to four replicas per round. So only the node that deletes marks it.
The change of the map requires the pending round to be unchanged; otherwise a node could compute a later boundary under the old setting than the one recorded.

**Marks of earlier releases are decoded in `onesum-state`, not in `onesum-migrate`.** The migration runs without the replicas, and every command compares with them.
An old mark counts store changes, so the migrated map's version is that count plus one, and the usual comparison applies.
The 0.2 log records stay too, because rewriting them would change the ledger versions that order them.

## Wrong guess

At first every write of the map recorded the boundary, on the argument that an old ledger's boundary cannot exceed the true one. That fails when the pending
round advances under an old map. A recovery on a snapshot with `retained_rounds = 1`, which a lost map had raised to 100, recorded round 3 as the boundary, and
rounds 1 and 2 expired. `a_recovery_on_a_snapshot_keeps_a_later_retention` showed it. Now only a change on a ledger that three replicas have verified records the boundary.

## Costs

- An emptied disk needs `onesum set-store --format`, and a restored ledger with another id needs `onesum activate`.
- A ledger that has lost a batch, whose checkpoint superseded the one that the ledger names, stalls that round until `onesum abort`. The watermarks abort nearly all such rounds;
  they miss one only if a duplicate upload has brought the same entry back. The automatic abort for that case rested on absence, so it is gone.
- Deleting results needs three replicas that can write. Lowering `retained_rounds` is a change of the map, which needs room in the ledger and on one store. So on a
  disk that is completely full, the operator must free a little space first.

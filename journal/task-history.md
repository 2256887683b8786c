# A task's facts only grow

## The problem

Tests of restores on real processes lost results, or gave wrong answers, in nine ways with one cause. The log forgets a task's first spec after a
reshape, and deletes an ended task with its ledger mark. After a loss, the catalogue and the head invented what was missing: a first spec, a last round,
a retention boundary or settings. Backups and repairs took a file that no store listed for one that had never existed.

## The decision

A missing fact is unknown. It permits no deletion, and a later source can add it.

| Fact | Kept in |
|---|---|
| The first spec | The record, and the task's ledger mark |
| The settings | The cluster map, and the task's ledger mark |
| The last round | The record, the head, and the log's state or `deleted_tasks` |
| The final retention boundary | The record, before the log deletes the mark |
| A live task's schemas | The stores and the ledger |
| The tasks, if every host is lost | A backup, `DIR/authority/task-history`, and each delegate's `KEY.history` |

Every write of a record merges it with the ledger's. Commands take the rounds that must exist from the replicas' state, and the schemas from the records.

## Options that were rejected

None of these was built, so they have no measurements.

| Option | Why not |
|---|---|
| Derive a task from any version of its spec | Only version 1 binds the trainer keys to the id, and devices need it |
| Put every version in the mark | Reshapes are unbounded, and a created task's mark has 5,120 bytes. A round whose spec is lost answers `outcome_lost`. |
| Demand `--accept-lost-map` whenever the settings may be lost | With the option, the lower `retained_rounds` would still expire a backup's results before the operator could raise it |
| Put all tasks' settings in the first task's mark | The map keeps them for ended tasks too, so they are unbounded |
| Replay the delegates' signed requests after a recovery | A reshape applies eight rounds later, so a raised floor would be undone for those rounds |
| Let `onesum task` read the state from the replicas | It would need the operator's certificate and a route to the replicas, where an aggregator's URL has sufficed |
| Serve the ledger's copy of the state | A quorum may not hold it yet, and any device could then halt a task with its certificates |
| Refuse a backup of a ledger that is behind the replicas | The marks already give it the boundary, so the replicas' pending round makes the backup complete |
| Let `repair` fail for a permanent loss forever, or pass an option each time | The first hides new losses in a standing failure, and the second accepts them unseen |

## Wrong guesses

Keeping `head/last-round` at a recovery looked sufficient. But a lost ledger can adopt the last outcome before the retirement, and an ended task's head was
built in three writes. Each of those heads derived too late a boundary, so the last round is now part of the same write.

The first design gave the catalogue's record a revision number. A merge needs none, and also completes a record from an older backup.

## Changes by remote delegates

After the loss of every host, the operator's files are the same whether or not a remote delegate has changed a task since the backup. So a recovery either hears from that delegate, or can undo its change.

| Option | Verdict |
|---|---|
| Devices refuse an earlier spec | No certificate shows a retirement to a device, and a device that never saw the change joins anyway |
| The tasks pause after the recovery, until a delegate confirms | It needs a new request of the log. A repeated reshape would also apply only after eight rounds with the old floor. |
| A change waits for the next backup | That refuses work in every deployment |
| The delegate keeps the certified state, and `recover` asks for it first | Chosen. It changes no format, and the recovery's first round has the right spec. |

`recover` asks unless `n - q + 1` replicas have kept their state, since fewer can all have missed a change, and it cannot tell a surviving ledger from a reverted one. No signature covers a record, so a delegate's history supplies only the records under its name prefix.
A history that cannot be created gives a warning, because a key on a read-only mount must keep working. The owners then have nothing to pass, so they must waive that delegate explicitly.

## Copies of the authority's key

The same argument applies to a copy of `DIR/authority/delegate.key`. Either every recovery asks for it, or it makes no change.

| Option | Verdict |
|---|---|
| Every recovery asks for the authority's key too | Each deployment would waive that key in each such recovery, so the waiver would mean nothing. The runbook of 0.5.0 would also fail, in a disaster. |
| Ask only if a backup shows that a copy was used | The log does not record who signed a change, and a copy's first use can follow the last backup |
| The copy notices the loss at its next use, and repeats its changes | The retired task takes uploads until then, which may be forever |
| The client refuses the genesis's key outside the authority's directory | Chosen. The user learns of it before any change, and one `add-delegate` resolves it. |

`recover` now exempts only the genesis's key, since a key that has replaced it in that directory can have copies.

The check is the client's, because a request does not show where its key file was. So the clients of 0.5.0, and Rust programs that call `Client::create_task` without `Client::store_delegate_history`, still keep no history. The changelog has that upgrade step.

# On separate hosts, a copy from just after a recovery published again

**Found** by a model-run test of [the ledger's permit](copy-after-recovery.md). etcd's files were copied after `recover`, while the replicas were down.
All machines were later restored from backups, and round 1,000,001 got a second sum.

**Cause.** A file copy of etcd keeps its cluster id, so it carried the permit. `recover` cannot write permit files to other hosts, and new hosts remember nothing.

**Fix.** On separate hosts no permit is stored. `recover` checks that the replicas answer, begins the epoch, and relays the generation itself.
A ledger without a ratchet then halts, whether it is a copy or the command was interrupted, and the remedy for both is another `recover`, which signs new round numbers.

| Rejected | Flaw |
|---|---|
| Counting a new ratchet as unconfirmed, as after a reboot | A second sum needs 1,000 uploads anyway, and those end that wait. It would only have delayed aborts. |
| A step that permits the generation later, such as `onesum confirm` | The operator of the restored copy would be told to run it too |
| An expiry of the permit | It closes the late restore, but not an immediate one |
| A permit that `recover` renews while it runs | It needs no route to the replicas, but needs running aggregators and a second kind of record |

**Tests.** `reproductions/known/separate-hosts-copy-after-recovery.py`, and `recovery_generates_the_keys_itself_and_leaves_no_permit_in_the_ledger`, in the command line's tests.
Both tests fail without the fix.

**Cost.** On separate hosts, `recover` needs the replicas running and their ports reachable. `migrate --abandon-unfinished-rounds` there needs a `recover` after the start.

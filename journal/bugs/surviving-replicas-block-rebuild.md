# Surviving replicas ended a rebuild in a cycle of remedies

**Found by.** A model-run test of the operator's tools.

**How it showed.** Separate hosts lost the ledger, the stores and two of four replicas, after one change of the cluster map. After `format`, `restore` and `recover`, each `set-store` asked for `restore`, which asked for `set-store`. Only `activate --accept-lost-map` ended that.

**Cause.** The formatted map's version was not above the one in the survivors' marks, so the ledger needed an activation. That required every store to have the recovery's cluster id, which `set-store` gives only on an active ledger.

**Fix.** The activation requires only that each store has its volume and has left the marked cluster, as it has after a format. On separate hosts, `recover` runs that activation itself, and accepts no loss.

**Rejected.** A version above the marks would hide settings that changed after the backup, and a lower `retained_rounds` deletes results. The backup's own version helps only if the backup has the latest map. The activation takes the settings from the marks in both cases.

**Test.** `test_a_rebuild_continues_beside_replicas_that_mark_a_changed_map` in `tests/system/test_rebuilds.py`, with a current and an outdated backup.

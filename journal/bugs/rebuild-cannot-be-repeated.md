# An interrupted `recover --backup` could not be repeated

**Found by.** A model-run test of restores.

**How it showed.** After a kill during the wait for permits, each repetition failed with "the volume belongs to another cluster".

**Cause.** A repetition began with a restore, which needs the stores. Those get the recovery's cluster id only at the end.

**Fix.** If the ledger has the authority's last recovery, and was formatted after the backup, the first restore may fail at the stores. A pending recovery is begun again with a new count. After a complete one, the command only adopts the stores and restores.

**Cost.** A pending recovery needs its permits again.

**Test.** `test_an_interrupted_rebuild_is_repeated`.

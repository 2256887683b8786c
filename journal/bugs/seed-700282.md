# The simulation reported that a backup did not bring back an outcome

**Found by.** A run of 3,000 new seeds of the deterministic simulation, as seed 700282 of `cfa5e4ac`.

**How it showed.** After the loss of the ledger and every store, the seed failed with `the backup did not bring back outcomes/0/1/...`.

**Cause.** The check was wrong, and nothing was lost. The replay shows `onesum restore` putting that certificate on all three stores at 15.61 s, before it succeeded at 15.79 s.
The check listed the stores before the backup and after the restore, and kept each list to the rounds before the ledger's pending round.
Only an aggregator advances a restored ledger. The only one was still backing off from the empty ledger, and did so at 16.33 s. So the second list was limited to the rounds before round 1, and was empty.

**Fix.** The pending round limits only the first list. Every blob that was required before is still required.

**Cost.** None.

**Test.** The check itself, in each seed of `lost_changes` that loses the storage. The profile `task_changes` also requires a device to verify each result that a backup had.

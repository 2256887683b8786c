# A backup of a lost ledger hid backed-up certificates

**Found by.** A model-run test of restores, on real processes.

**How it showed.** Ledger and stores were lost, and a scheduled `backup` ran before `restore`. Both exited with 0, but every round from
1,000 on answered `outcome_lost`.

**Cause.** An unready aggregator wrote round 1 into the empty ledger. `backup` guarded only the revocations, and lowered the manifest's
pending round. `restore` listed certificates only up to that round.

**Fix.** Version 3 of the manifest lists its blobs, holds the epoch chain, the last certificate, the store changes and the retention, and
ends with its own digest. `backup` refuses a ledger that is behind it in epochs, rounds or revocations, and merges the other records.
`restore` takes the union of the manifest and the files, so it also recovers a backup that 0.3.0 has lowered.

**Test.** `backup_manifest::backup_of_a_lost_ledger_is_refused`.
The test fails without the fix.

**Cost.** Release 0.3.0 cannot read the new manifest. It grows by about 55 bytes per round.

**Rejected.** Refusing every ledger that the replicas have not adopted. That needs three replicas, and a halted task must still be backed
up.

# After a restart on a full disk, a lower `retained_rounds` freed nothing

**Found by.** A model-run test of the running service, on real processes.

**How it showed.** The nodes of one host started on a full disk, and never read the ledger. The script showed it in only one run of four, since a killed process leaves SQLite's WAL and its index behind.
It now removes them as a clean close does, and then failed three times of three.

**Cause.** SQLite needs space for those files, and only a started aggregator deletes.

**Fix.** Maintenance keeps a reserve file of 4 MiB beside the ledger. A process deletes it if it cannot open the ledger, or commit in its first minute, for lack of space. A failure to delete a
round's refusals no longer keeps its results.

**Cost.** 4 MiB. A second start on a disk that is still full has no reserve.

**Test.** `reproductions/service/full-disk-blocks-expiry.py`.

**Rejected.** Releasing the reserve at any full disk. The running nodes would use it up before the operator restarts them.

# Replicas that return to their former hosts can publish again

**Found** by a model-run test of replacements. It is open, and `reproductions/history/former-hosts-publish-twice.py` shows it.
All four replicas moved, and round 1 was published. The operator then started the former directories with a copy of the storage, and round 1 got a second sum.

**Cause.** The former hosts were stopped before any successor registered, and their disks and memory agree. To them this is a restart, so it is a case of [the reverted memory image](bug-memory-image-publishes-twice.md).
Erasing a replaced replica's `data/` prevents it.

**Fix to try.** The adoption of a restored ledger could begin the wait that follows a reboot. That would delay the aborts of every ordinary restore.

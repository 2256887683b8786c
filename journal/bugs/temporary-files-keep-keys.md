# Killed commands left private keys in temporary files

**Found by.** A model-run review of the commands.

**Symptom.** After a kill before the rename, a `.tmp*` file with a device's or a node's key stayed for good. `recover` and `migrate` left a directory with a client key.

**Cause.** The names were random, so nothing could tell an abandoned file from one in use.

**Fix.** One type writes all such files. The name follows from the destination, and the writer holds a lock on it, so the next write of that destination removes an unlocked one.
`enroll` never repeats a name, and scans its output directory once. The operator's client key is now in a memory file.

`O_TMPFILE` would leave nothing for a new file, but a replacement still needs a name before its rename, and iOS, Android and NFS lack it or the link. A scan at every write is quadratic in a directory of device files.

**What remains.** The file stays, with mode 0600 beside its destination, until the command is repeated. The leftover of the second of two concurrent writers of one path stays until two meet again; key files have one writer at a time.

**Tests.** `reproductions/history/temporary-files-keep-keys.py`, and those of `onesum-fs/src/temporary.rs`.
The script and one unit test fail without the removal, and the other two without the lock.

**Cost.** Five more system calls for each file.

# A confined node could change the metadata of files that it may only read

**Found** by a model-run review of the confinement. A stand-in for etcd made its read-only config writable to all with `fchmod`, and changed the times of `platform.key` with `utimensat`.

**Cause.** Landlock restricts no metadata, and the system call filter denied only changes of mode, owner and attributes by path.

**Fix.** The filter also denies their descriptor forms, every call that sets times or removes an attribute, and the two `ioctl` requests that set inode flags.

**Test.** `no_role_changes_metadata_through_a_readable_file` failed at `fchmod` before the fix.

**Cost.** SQLite can no longer give its side files the database's owner, or a mode that the umask excludes. It ignores those errors. Aggregators that share a SQLite ledger must run as one user.

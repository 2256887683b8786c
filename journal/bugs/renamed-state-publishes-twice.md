# A state directory that was renamed back gave a second sum

**Found** by a model-run test of restores. Two at a time, the replicas got an empty `data/`, and the old ones were kept under another name. They were later renamed back, with a ledger backup of the same age,
and round 1 was published again.

**Cause.** A rename keeps the inode to which a state is bound, and the launcher erases only the versions that it replaces in the same directory.

**Fix.** That of [the reverted snapshot](snapshot-publishes-twice.md). The host's sequence number belongs to the platform secret and not to the state directory, so it also rises while another directory is in use.

**Test.** `directory_that_is_renamed_back_counts_as_empty`, in the launcher's tests.

**Cost.** None of its own.

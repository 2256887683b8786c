# A failed migration left replicas that release 0.5.0 could not start

**Found by.** A model-run test of the operator's tools, on real processes.

**How it showed.** `onesum migrate` found no quorum, and advised a recovery with release 0.5.0. Each replica that the command had started then exited under that release, because its log record had version 3.

**Cause.** Grouped decisions raised the record's version, and a replica writes its state at each start.

**Fix.** A record has version 3 only while it holds the lock of a group. Otherwise its bytes are those of release 0.5.0.

**Test.** `only_a_record_with_a_group_has_a_version_that_release_0_5_cannot_read` and `a_known_history_has_a_known_encoding`, in the log's `tests/log/record.rs`.

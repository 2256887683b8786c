# A new ledger lacked the largest `retained_rounds`

**Found by.** A model-run test of the fixes to restores and stores, on real processes.

**How it showed.** etcd was lost while the aggregator with 5000 was down. One with 2 deleted the results, and `restore` skipped them as
expired.

**Cause.** The new record had only one setting, and its boundary never moves back.

**Fix.** A record permits no deletion and no pruning until it is 20 rounds old, or `retained_rounds` if that is less.

**Test.** `tests::retention::nothing_is_deleted_just_after_the_ledger_lost_the_largest_setting`.

**Cost.** Up to 20 more rounds on disk after an upgrade or a ledger loss. Until the other node or a restore returns its setting, those
rounds answer `result_expired`. If neither does in time, they are deleted.

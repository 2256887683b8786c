# An etcd member that missed a restore served its old data

**Found by.** A reading of the code, and then a model-run test on real processes.

**How it showed.** Two members were restored from a snapshot, and the third returned with its old disk. It rejoined, and answered linearizable reads at revision 39 while the others
were at 290. In one run an aggregator exited on it, and in the other a round had no outcome after 60 s.

**Cause.** The restored cluster has the same ids. Raft takes entries with equal terms and indexes for the same, and etcd does not compare the data.

**Fix.** Before a client selects a member, and in each check of the members, it reads the revision there, at another member, and there again. In one history these never fall.
A member that a majority contradicts is not used, and is reported as down.

**Cost.** Up to four more small reads at each change of the member, and in each check. A client that reaches only one member waits up to 1 s longer for it, and cannot tell.

**Test.** `a_member_with_other_data_than_the_majority_is_not_used` in the storage crate's `etcd_faults.rs`. It read the old value without the fix.

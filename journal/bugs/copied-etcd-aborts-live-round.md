# An aggregator on a file copy of etcd aborted the live round

**Found by.** A model-run test of wrong configurations.

**How it showed.** One member's data directory ran at other ports with `--force-new-cluster`, and one aggregator restarted on it. It became ready, and had the replicas abort a round whose 1,000 receipts the live ledger held.

**Cause.** The copy keeps the cluster id, so it looked like the live ledger after a restore.

**Fix.** A copy that runs beside its original has other addresses. The ledger records the endpoints of the task's processes, and one with only new endpoints writes no mark and applies no plan until it is admitted.
If its ledger is behind the replicas, an aggregator waits for `onesum restore`. Otherwise it contests the marks, as that command does. A running aggregator rewrites the record before it clears the contest, so the new process sees whether they share a ledger.
If nobody clears it, the process raises the generation, which excludes any other ledger with that id.

A contest now also ends when a mark's sequence changes. Two contesting processes could otherwise hide the clearing from each other.

**Cost.** One new ledger record, which earlier builds ignore. A first start on entirely new endpoints takes about 2 s more, or 8 s if no aggregator runs. In that last case a copy that lacks nothing becomes the task's ledger,
since it cannot be told from an etcd that has moved.

**Test.** `ledger_copies::a_file_copy_of_etcd_is_refused_and_another_address_of_the_original_is_not`. It fails without the fix.

**Rejected.** A contest before every plan that loses a round. It delays each real restore by 8 s, and misses a fresh copy, which needs no plan until the live task gives its next receipt.

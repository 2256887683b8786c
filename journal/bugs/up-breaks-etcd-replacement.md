# Under `onesum up`, a replaced etcd member stayed dead

**Found by.** A model-run test of the manual's procedures.

**Symptom.** The member stayed `unstarted`, and exited with "the member has been permanently removed from the cluster".

**Cause.** The steps assumed that a stopped member stays stopped. Its supervisor restarted it with `initial-cluster-state: new`, so it filled the emptied `data/` under its old id.

**Fix.** An order that is right whenever the member restarts: remove, set `existing`, empty, add. Between the last two the member exits without writing a log, because the cluster does not list it.

The finder proposed to set `existing` first and to empty `data/` last. With a lost disk, the first would let it rejoin under its old id without its votes, and the second would erase the member that had just joined.
A command to stop one node would be a new feature, and would not help between the loss of the disk and the operator's arrival.

**Test.** `reproductions/service/up-breaks-etcd-replacement.py` follows the new order, and keeps the loss of the disk and the 7 s between steps.

**Cost.** None.

# One lost connection to etcd made a node unready for 10 minutes

**Found by.** A model-run test of [the fix for a slow link](slow-ledger-link.md), which introduced it.

**How it showed.** After a partition, the watch and the requests used different connections. When the second was silently dropped, the node was unready for 603 s instead of 5 s.

**Cause.** All connections shared one count of received bytes, so the watch's traffic extended the timeout of the call on the dead connection. Only that timeout would have replaced it.

**Fix.** Each connection has its own count, and a call is extended only by that of its own.

**Cost.** None.

**Test.** `a_call_counts_only_the_traffic_that_is_ahead_of_it_on_its_own_connection`.

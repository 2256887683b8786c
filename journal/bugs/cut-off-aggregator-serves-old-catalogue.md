# An aggregator without a ledger served its old catalogue

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** One of two aggregators lost etcd, and a task was then retired and created again. `onesum result` exited with 0 and the ended task's sum in 3 to 8 of 12 calls.

**Cause.** The aggregator served an active task's entry from memory, however old its view was, and clients took the first reply.

**Fix.** An entry needs a started node and a view of at most 0.5 s. A client asks two URLs for a name. If they name different tasks, it takes the later one once a certificate shows that it exists.

**Cost.** A second request for each lookup of a name, and 3 s if that URL is silent. No entry is served while the ledger is down.

**Test.** `test_an_aggregator_without_its_ledger_serves_no_catalogue_entry` and `a_name_means_its_latest_task_with_its_schema`.

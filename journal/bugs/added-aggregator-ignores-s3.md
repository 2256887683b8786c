# An added aggregator signed receipts on other stores

**Found by.** A model-run test of storage, on real processes.

**How it showed.** All aggregators used a bucket. One from `add-aggregator` used three empty directories and became ready. No node could
read all checkpoints, so the round could only be aborted.

**Cause.** `add-aggregator` wrote the stores of `init`. A store had no identity, and readiness needed only a test write.

**Fix.** Each store holds a binding with its task, ledger and id, and the ledger records where each id has been found
([rules](../../spec/storage.md#labels)). Every call to a store passes one access check, so the commit path, maintenance and the commands need
no check of their own. `add-aggregator` copies the shared settings of an existing aggregator.

**Test.** `store_binding::an_aggregator_with_other_stores_stays_unready` and `an_added_aggregator_gets_the_bucket_of_the_others`.
`an_aggregator_with_other_stores_stays_unready` fails without the fix.

**Cost.** Each node lists one directory of each archive store every 2 s, and of each other store every 20 s. An empty store at a new address
needs `restore --take-over-stores`.

**Rejected.** A random id per disk: an emptied store would need an operator, and today it rejoins by itself. Comparing URLs alone: two nodes
may reach one store through different proxies. So an empty store is accepted only where a node has seen the bound one. One path that names
different directories on two hosts [needed a token](one-path-names-two-directories.md).

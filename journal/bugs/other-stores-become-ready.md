# An aggregator with more or fewer stores became ready

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** The aggregators used a bucket, and an added one had the three store servers of `init`. It signed receipts, and the round could only be aborted. A node that listed one store of three signed
receipts on one copy.

**Cause.** Bindings were checked one by one. Two unbound stores with unused ids made a majority, and nothing compared the number of stores.

**Fix.** `head/store-count` records that number, relative to the added and removed ones, and the size of the archive. A node with another number or a smaller archive binds and writes nothing.
A larger archive raises the record. Commands make the same check.

**Cost.** A store that is added by editing `stores`, and a smaller `archive_store_count`, need `restore --take-over-stores`. While that setting is raised in turn, the nodes with the old value are unready.

**Test.** `a_node_with_fewer_or_more_stores_or_a_smaller_archive_stays_unready` in the aggregator's `tests/store_faults.rs`.

**Rejected.** Recording the ids. After an edit of `stores`, a node learns them only from the stores that answer.

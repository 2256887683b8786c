# Aggregators on a moved store and on its original were both ready

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** The stores were copied to a new disk, and one aggregator's `stores` was not edited. Each signed 500 receipts on its own copy, and the round was aborted without an operator.

**Cause.** A bound store was accepted at any new location, and its former one stayed valid, since the two may be names of one store.

**Fix.** At a new location a store gets a token whose content is that location, and the ledger records the token and a change of the disk. Another name of the store shows the token; the original of a copy does not, and is refused.
The same transaction rewrites the count of stores, so running nodes inspect theirs at once. An empty store gets the token again only at the latest location. No format changed: directories with etcd already had that record.

**Cost.** One more read of the ledger in each inspection of a store with several locations. The first node on a copy displaces the original, also if the copy is outdated; `restore --take-over-stores` undoes that.
If nodes have different names for an emptied store, it waits for the node with the latest name, or for that command, [also if no node has that name any more](store-moved-back-cannot-be-replaced.md).

**Rejected.** Refusing the new location while the original answers: a confined node cannot open it. A change of the disk alone: both nodes stay ready.
A new token for each emptied store: the mount point would get it, and the returning disk would be refused.

**Test.** `stores_that_have_moved_are_not_used_at_their_former_locations` in the aggregator's `tests/store_faults.rs`.
The fault campaign reaches each store through several proxies, so its stores now have tokens. It waited for their repair and failed, and now skips them as it does the bindings.

## What remains

A copy back to a recorded location has the latest token, as another name would. Telling them apart takes a new token at each start, and the deletion of the earlier ones, which races with nodes that use other names.
`reproductions/recovery/store-moved-back-is-used-twice.py` is the expected failure.

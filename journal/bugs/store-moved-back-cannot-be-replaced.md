# A store that once had a second name is refused after the replacement of its disk (fixed later)

**Found by.** A model-run test of [the fix for moved stores](moved-store-and-original-are-both-ready.md), which caused it.

**How it shows.** A directory is renamed and renamed back, or one aggregator reaches a store through a proxy for a while. After the store is emptied, it stays unused, and `repair` calls it unreachable. No data is lost, and `restore --take-over-stores` ends it.

**Cause.** An empty store is bound again only at its latest location, and a return to a recorded location does not make that the latest.

**Not tried.** Binding an empty store at any recorded location, which would let an emptied original displace its copy.

**Test.** `reproductions/recovery/store-moved-back-cannot-be-replaced.py`, an expected failure.

**Later.** The [cluster map](../cluster-map.md) replaced the recorded locations, and the scenario is in `tests/system/test_store_changes.py`.

# A round was published with a page of commitments on one store

**Found by.** A model's reading of `store_pages`, confirmed by a test of the aggregator, and a model-run test on real processes with two full disks. No release had the bug.

**Symptom.** A write of a page reached one of three stores before it failed or its leader crashed. The round was then published, and its batch files deleted. Until the next repair, the loss of that one store would have failed every audit of the round.

**Cause.** The leader and the finalizer skipped each page in the stores' listing, which is a union.

**Fix.** A listing also names the blobs that fewer stores have listed than a write needs. Such a page is read and written again.

**Cost.** While a store is down, each page that only it and one other store have is written once more. Otherwise there is no further request.

**Test.** `a_page_on_one_store_reaches_a_majority_before_the_outcome` in `crates/onesum-aggregator/src/tests/commitments.rs`.

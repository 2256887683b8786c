# A valid update got a dimension error after a reshape

**Found by.** A seed of the deterministic simulation, and then a model-run test on real processes.

**How it showed.** One of two aggregators lost etcd before a reshape. 10 and 13 of 20 devices got the final error "the update has 12 values, but the task's dimension is 8".

**Cause.** That aggregator [served its old entry](cut-off-aggregator-serves-old-catalogue.md). The client took the first entry as final, and even replaced later specs with it.

**Fix.** The aggregator serves no old entry. An entry that adds no spec is confirmed with a second URL, and replaces later specs only if that URL lacks them too.

**Cost.** A second request before an error about an update's shape, and for each published model.

**Test.** `an_update_of_a_new_spec_is_saved`.

# After an upgrade from 1004ca0, no aggregator started if one store had been down

**Found by.** A model-run test of upgrades with the real earlier builds.

**Symptom.** Every aggregator said that the number of stores differs from the ledger's.

**Cause.** That build recorded no count, so the first node required as many stores as it had bound.

**Fix.** The bound stores need only be a majority of the list. A shorter list is still refused.

**Test.** `a_ledger_without_a_count_needs_only_a_majority_of_bound_stores`. The finder's script, which runs the real earlier build, failed before and passes now.

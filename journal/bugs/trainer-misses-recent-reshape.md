# A trainer that started right after a reshape refused its schema

**Found by.** A test in CI that failed now and then.

**How it showed.** `reshape_task` returned, and a `Trainer` with the new schema then raised `SchemaMismatchError`.

**Cause.** An aggregator serves a task's entry from a view of the ledger that is up to 500 ms old. The reshape returned as soon as one aggregator had recorded it.

**Fix.** `reshape_task`, and so `onesum task reshape`, returns only after that time. A retry in the trainer would have left the same fault in Flower, `submit` and older clients, and delayed every true mismatch.

**Cost.** A reshape takes half a second longer.

**Test.** `test_every_aggregator_serves_a_reshape_once_it_has_returned`.

# `remove-store` and `repair` took a slow store's results for lost

**Found by.** A failure of `an_unreachable_store_with_the_only_copy_of_a_result_is_not_removed`, on a loaded machine.

**How it showed.** The store with the only copy of a result had just started, and `remove-store` still said that no store that answers has the round's files.

**Cause.** The check's listing waited only 0.5 s after a majority had answered. After a format, a majority may lack a file. With `--accept-lost-results`, the same check would have recorded a loss that had not happened.

**Fix.** If a round seems incomplete, the check lists again and waits for every store, as [that of the schemas](slow-store-hides-schema.md) does.

**Cost.** A real loss beside a silent store is reported after that store's timeouts.

**Test.** `a_result_that_only_a_slow_store_has_is_not_missing` in `onesum-aggregator`.

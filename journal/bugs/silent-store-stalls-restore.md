# With one silent store, `restore` took 3 s for every four blobs

**Found by** a model-run test of the operator's tools.

**How it showed.** With one store of three paused, a backup of 60 rounds took 110 s instead of 5 s, and the task was down meanwhile.
Likewise, `remove-store` did not end within 120 s if its store fell silent during the copy: a recovery adds a thousand directories to list.

**Cause.** A blob is absent only if every store says so, and so each read and listing waited for the silent store's timeout.
[An earlier fix](remove-lost-store-after-recovery.md) left out only a store that was silent at the start, and not in `restore`.

**Fix.** In every command, reads skip a store for a minute after three slow failures in a row. They fail with its last error, so the store is still no evidence of an absence. Writes go on, and any reply ends the skipping.

**Rejected.** The same rule in aggregators, which would delay a round whose only reachable checkpoint is on a store that has just returned.

**Cost.** A command can fail although the store has returned within that minute, and must then be repeated.

**Test.** `a_repair_does_not_wait_for_a_silent_store_in_each_directory` in the aggregator's `tests/store_commands.rs`.

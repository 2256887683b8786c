# A failed take-over still took the aggregators off their stores

**Found by.** A model-run test of [the first fix](failed-take-over-stops-intake.md), with a read-only new store, and with one of three that was down.

**Cause.** The command changed the ledger before its first write to each new store.

**Fix.** It first makes a test write to each entry of `stores` that has no known id. A known store that is down is left out, or it would block the take-over that its own removal needs.

**Test.** `a_take_over_binds_no_store_if_a_new_one_takes_no_write` in the aggregator's `tests/store_faults.rs`.

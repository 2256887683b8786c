# An unreachable store turned a published round into an abort

**Found by.** A model-run test of recoveries, on real processes.

**How it showed.** The only store with the certificate was down after a recovery. `result` reported the round as aborted, and later verified
it as published.

**Cause.** A listing of a majority counted as proof that a round in a gap has no certificate.

**Fix.** A listing reports whether every store of the archive answered. `round_in_gap` and `outcome_lost` need that. A store that does not
match its [binding](added-aggregator-ignores-s3.md) counts as not answering.

**Test.** `absence::no_absence_is_final_while_a_store_is_down`.
The test fails without the fix.

**Cost.** While a store of the archive is down, a round in a gap answers `unavailable`. `remove-store` ends that for a lost store.

# `repair` missed the forwarded envelopes that only a slow store had

**Found by.** A model-run test of [the fix to the listings](slow-store-hides-repairs.md), on real processes.

**How it showed.** A store was formatted, beside another whose replies took 0.7 s. `repair` said twice that one store could be replaced, while 114 of 348 files of forwarded envelopes had one copy. The next replacement destroyed them, and a round of 1,100 receipts got no result.

**Cause.** The ledger does not name those files, so the command lists them. The listing counted the formatted store as an answer, and did not wait for the slow one.

**Fix.** The command's listing waits for every store. An aggregator's periodic repair still takes the prompt listing, since it promises nothing and repeats.

**Cost.** A silent store delays the command by its timeouts, as it did for the archive.

**Test.** `a_repair_copies_the_envelopes_that_only_a_slow_store_has` in `onesum-aggregator`.

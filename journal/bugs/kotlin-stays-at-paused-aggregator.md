# A phone stayed 90 s at a paused aggregator

**Found** by a model-run test of [the write timeout](kotlin-upload-hangs.md). With one of three aggregators paused and 75 s left, up to 4 of 9 phones missed the round.

**Cause.** An aggregator that may hold a prefix got three requests, which suits resets, but not timeouts of 30 s each.

**Fix.** The lookup after a broken send has a timeout of 5 s, and the upload leaves if it is used up. Leaving after one long send would discard the prefix of every slow link that resets.

**Cost.** A link that is silent for 5 s after a reset loses its prefix. A paused aggregator still costs 35 s, or 60 s with a stack that ignores `idleTimeout`:
unlike the Rust client, a transfer has one request at a time, so it cannot probe during a send.

**Test.** `aggregator_is_left_after_one_lookup_that_times_out`.

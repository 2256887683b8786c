# A trainer with a long `retry_timeout` never fell back from a dead cache

**Found by.** A model-run test of clients behind the shipped cache.

**How it showed.** With a `retry_timeout` of 60 s and a stopped cache, the trainer never applied a published round, and logged nothing.

**Cause.** It cancelled the request for an outcome after 30 s, to read the schedule again. Each attempt then began anew at the cache.

**Fix.** Once the schedule shows that the round is final, the request has 15 minutes. That time doubles after each expiry, since `retry_timeout` can be longer still.

**Cost.** The first round after the cache fails is late by up to 30 s and one `retry_timeout`.

**Test.** `test_a_trainer_falls_back_from_a_cache_that_it_retries_for_long` in `bindings/python/tests/test_trainer_waits.py`.

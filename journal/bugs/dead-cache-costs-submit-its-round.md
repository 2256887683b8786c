# A dead cache made `onesum submit` miss its round

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** With `--round`, a named task and a `--download-url` that refused connections, the command retried the cache for 27 s, and its round closed meanwhile. Both aggregators were healthy.

**Cause.** The task's lookup and the schema's download each retried the cache for `retry_timeout`. Only a check-in skipped those retries.

**Fix.** Every request that precedes an upload to a named round asks each cache once.

**Test.** `test_a_submit_to_a_named_round_asks_a_failed_cache_once_for_each_file` in `tests/system/test_unsigned_replies.py`.

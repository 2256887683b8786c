# In an outage, a client answered with the schema from before a reshape

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** A new process asked for a reshaped task's schema while the aggregators were down for 3 s. It got the earlier schema without an error, and `onesum publish-model` refused the right model.

**Cause.** `fetch_round_trust` asked each URL once for the task's specs, and took an outage for "no change".

**Fix.** It retries for `retry_timeout`, and then fails with the outage. So does `publish-model`.

**Test.** `test_a_new_client_finds_a_reshape_after_an_outage[fetch_schema]` in `tests/system/test_unsigned_replies.py`.

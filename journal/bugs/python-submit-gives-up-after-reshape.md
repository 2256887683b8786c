# Python's `submit` to a named round gave up at once in an outage after a reshape

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** A new client submitted an update of the reshaped schema while the aggregators were down for 3 s. It raised `UnavailableError` after 0.01 s, and the guide's loop then discarded the update.

**Cause.** The binding checks the schema before it calls the Rust client, and fetched the specs for that without retries.

**Fix.** If the call names its round, that fetch outlasts an outage, as every other step does.

**Test.** `test_a_new_client_finds_a_reshape_after_an_outage[submit]` in `tests/system/test_unsigned_replies.py`.

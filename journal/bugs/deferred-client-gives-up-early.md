# A Python client from an outage gave up a named round after 15 s

**Found by.** A model-run test of the fix of [trainer-restart-fails-in-outage](trainer-restart-fails-in-outage.md), which caused it.

**How it showed.** A `Client(task=NAME)` that was constructed during an outage could not be pickled, and its `submit(round_number=1)` ignored `outage_timeout`.

**Cause.** Every call looked the deferred name up with `retry_timeout`, and so did pickling.

**Fix.** `submit` to a named round looks it up with `outage_timeout`. Pickling keeps the name unresolved.

**Cost.** None. Other waiting calls still raise `UnavailableError` if their first lookup outlasts `retry_timeout`, as the constructor used to.

**Test.** `test_a_python_client_from_an_outage_is_pickled_and_submits_to_a_named_round` in `tests/system/test_unsigned_replies.py`.

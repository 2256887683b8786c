# `join_round` of the Python manual retried a proxy's refusal without a delay

**Found by.** A model-run test of the samples.

**Symptom and cause.** Over 1,000 requests in 10 s. A 403 raises `UnavailableError` at once, and the loop had no sleep.

**Fix.** It prints the error, and sleeps for 5 s.

**Test.** `test_the_manual_s_device_pauses_between_failed_requests` failed before the fix.

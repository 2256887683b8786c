# `check-in --wait --model` fails in a short outage at the download (open)

**Found by.** A model-run test of [the fix for other waits](bug-wait-ends-after-short-outage.md).

**Symptom and cause.** The command exits with 1 in an outage of 30 s, since its `fetch_model` has only `retry_timeout`.

**Not tried.** `retry_if_waiting` around that call.

**Test.** `reproductions/training/check-in-wait-ends-after-short-outage.py`, an expected failure.

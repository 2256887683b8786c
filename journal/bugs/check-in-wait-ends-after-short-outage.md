# `check-in --wait --model` failed in a short outage at the download

**Found by.** A model-run test of [the fix for other waits](wait-ends-after-short-outage.md).

**Symptom and cause.** The command exits with 1 in an outage of 30 s, since its `fetch_model` has only `retry_timeout`.

**Fix.** With `--wait`, the download is repeated through an outage, as the check-in is.

**Test.** `reproductions/training/check-in-wait-ends-after-short-outage.py`.

# Hedge lets one reply end audit

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** If the fastest aggregator falsely calls a round pending, `audit` stops there with exit code 0.

**Cause.** The follower asks once for each URL, but each request is hedged, so the same node answers every time.

**Fix to try.** Ask each URL without hedging.

**Test.** The expected failure in `reproductions/clients/hedge-lets-one-reply-end-audit.py`.

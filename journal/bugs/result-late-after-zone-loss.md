# After a zone's loss, some clients saw the result 11 s late

**Found by.** The runs on [separate machines](../zones-at-scale.md), whose slowest generators saw a result after 11.5 and 12.3 s.

**Symptom.** A client that waited for an outcome got it up to 11 s after the others.

**Cause.** A wait has long polls at two aggregators. If both were in the destroyed zone, the client asked a third only after the polls' 10 s had passed.

**Fix.** With over two URLs, the polls last 8 s and end in turn, so a healthy service answers every 4 s. After 4.5 s of silence, the client sends a hedged request without a wait to all URLs.

| Option | Why not |
|---|---|
| Two polls of 4 s | Five requests in 10 s, where there were two |
| One poll of 4 s | A single silent aggregator would delay the result |
| Probe each URL before its poll | It misses an aggregator that is lost during the poll |

**Cost.** 2.5 requests in 10 s. The result can still be 4.5 s late, plus 0.4 s for each silent URL that the request meets. A cache turns every wait into 10 s, so with over two download URLs it gets the further request.

**Test.** `two_silent_aggregators_do_not_delay_an_awaited_outcome` and `a_healthy_wait_for_an_outcome_makes_only_long_polls`, in virtual time.

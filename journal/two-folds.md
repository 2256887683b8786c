# Two folds instead of four

**Problem.** Each replica has its own challenge, and an upload needs two replies. Staging folded the body as it arrived, before it knew which replicas would answer, and so folded it under all four.

| Option | Verdict |
|---|---|
| Choose two replicas when the upload starts, and fold again if others answer | Not built. The choice is 20 s old when the query is sent, so it gives up the balancing that saturated replicas need |
| Hash on arrival, and fold after the replies | Not built. It reads the body twice, and a fault of the spill disk between the two would refuse an honest device |
| Hash and fold after the replies | Chosen. One pass, which always checks the digest. Staging loses its validator |

**Gain.** 1,100 phones of 2,000,000 values in 30 s, on eight otherwise idle Zen 3 vCPUs, with the local backend and no TLS. 0f43df09 alternated with a later build, whose
only change to an aggregator's work on an upload is a6bc80d1.

| Measure | Four folds | Two |
|---|---|---|
| Aggregators' CPU per update, ms | 36.3, 30.7, 30.7 | 25.4, 25.8, 24.6 |
| All components, ms | 42.7, 37.2, 37.2 | 31.8, 32.2, 30.9 |
| Last byte to receipt, p99, s | 1.25, 1.27, 1.25 | 1.26, 1.22, 1.22 |

**Costs.** `wrong_digest` for a body with an intact header, and a refusal for its encoding, now wait for the replies. An invalid upload is read up to three times. A spilled
chunk is read back once more. A body of over 16 MiB is checked wholly after its last byte, on a blocking thread.

**Test.** `a_valid_upload_is_folded_under_two_challenges`.

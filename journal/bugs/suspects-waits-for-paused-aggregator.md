# `suspects` took minutes beside a paused aggregator

**Found** once by a model-run test. After two recoveries, with one of three aggregators paused, `onesum suspects` takes 181 s on real processes.

**Cause.** A client accepts `round_in_gap`, `outcome_lost` or `result_expired` only after it has tried every URL. Each request thus waited 3 s for the paused one, and the search of a gap makes about 20.

**Fix.** The client remembers a timeout for 10 s. Meanwhile that URL is tried last, and not at all once most URLs agree. The command then takes 3.7 s.

**Cost.** If that URL has recovered within those 10 s, and alone has the certificate, the claim stands as it would have before the recovery.

**Test.** `a_silent_aggregator_delays_a_series_of_claims_once_and_is_asked_again_later`.

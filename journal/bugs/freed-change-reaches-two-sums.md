# After an abort, one change could reach two sums

**Found by.** A model-run test of the fix for [deterministic training](aborted-round-stalls-deterministic-fleet.md), on real processes.

**How it showed.** An encoded change joined an aborted round. Its plain `values` then joined a second round, and the same tensors with another weight a third. Both were published.

**Cause.** The first attempt was the only record with both the tensors' hash and that of the values, and the abort had freed it.

**Fix.** The device follows the hashes of each freed attempt without noise, and refuses an update if they lead to an attempt that is not freed. That also covers a refusal for size.

**Test.** `an_aborted_attempt_still_links_tensors_to_their_values` in `onesum-client`.

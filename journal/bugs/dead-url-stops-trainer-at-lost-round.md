# With a cache among its URLs, one dead URL stops a trainer at a lost round (open)

**Found by.** A model-run test of [the fix for a false gap](one-false-gap-skips-audit-of-epoch.md), which caused it.

**Symptom.** `urls` had a cache with the outcome of a round that a recovery had lost, two aggregators, and one that was down. `onesum result` and the trainer failed at that round until the last one returned.

**Cause.** While the outcome is served, `is_gap_unanimous` needs `round_in_gap` from every URL.

**Workaround.** Pass the cache as a download URL, or remove the dead URL.

**Not tried.** A majority of the URLs, as for other claims of absence. The fix stays, since the earlier bug gave a wrong answer.

**Test.** `test_a_lost_round_with_a_cached_outcome_is_reported_while_a_url_is_down` in tests/system/test_trainer_kills.py, an expected failure, shows it for `onesum result`.

# The first round of a recovery had the duration from `init`

**Found by** a model-run test of the service.

**How it showed.** `round_seconds` had been raised from 20 to 600, and round 1,000,001 lasted 20 s.

**Cause.** The command read the authority's copy of the settings.

**Fix.** On one host it reads an aggregator's config, as `migrate` now does. On separate hosts it takes the duration of the ledger's open
round.

**Test.** `first_round_of_a_recovery_has_the_configured_duration` in `tests/service/histories.rs`.

**Cost.** None. A migration from 0.1.0 on separate hosts still gives its first round the duration from `init`.

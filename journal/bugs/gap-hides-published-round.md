# An unsigned `round_in_gap` turned a published round into an abort

**Found** by a model-run test of the clients. After a restore and a recovery, round 2 was inside the gap and kept its certificate. One download URL
answered `round_in_gap`, and `result` and `audit` reported an abort without asking an aggregator.

## Cause

The signed gap proves only that a round may lack a certificate. That it does is unsigned, and the client took it as final from any URL.

## Fix

`round_in_gap`, `result_expired` and `outcome_lost` are absence claims. No refusal of a cache is final. An aggregator's claim is final once every URL has
been tried and most made it, or else after the retry timeout. The mobile binding follows the same rule.

Three more paths to the same false abort were found by reading, and then shown by tests:

- The device's witness proves that the round has an outcome. A recovery used to erase that; the witness now keeps it, and the answer is `outcome_lost`.
- The round has a certificate, and its predecessor answers `round_in_gap`. That error was reported as the gap of the requested round. It is now `outcome_lost`.
- A phone stored the claim for good, although a later `restore` can return the certificate. Each `downloadResult` now asks again.

## Tests

`tests/client/absence.rs` in the client crate, and the mobile `one_aggregator_with_the_certificate_outweighs_a_cache_and_all_others`,
`a_round_that_is_known_to_have_a_certificate_is_never_a_gap` and `a_certificate_that_returns_replaces_a_stored_gap`.
`a_follower_yields_an_epoch_that_is_inside_a_later_gap` fails without the fix.

## Cost

A true claim takes one request for each aggregator. A silent one adds 3 s, and if half or more are down it takes 15 s.

## Rejected

Requiring the claim from every URL would let one dead aggregator stop every trainer at a gap.

## What remains

If every aggregator that answers lies, a client without a witness of the round still believes them. Only a gap that begins after the last certificate prevents that.

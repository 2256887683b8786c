# One unsigned `result_expired` made `audit` skip a round

**Found** by a model-run test of the clients. A download URL answered `result_expired` for the newest round. `audit` reported it as not audited and exited with 0, while three aggregators served it.

## Cause

The code was final from any URL, and `audit` accepted any expiry.

## Fix

An expiry is [confirmed with the aggregators](gap-hides-published-round.md). Rounds expire in order, so `audit` also fails if a round is said to have expired while the
round that it audited before is still retained. It asks about that round again, since both may expire during the audit.

A cache's `outcome_pending` could end an audit early in the same way. A follower that does not wait now confirms it with an aggregator.

## Tests

`one_aggregator_with_the_result_outweighs_a_cache_and_all_others`, `no_refusal_of_a_cache_is_final`, `a_cache_cannot_end_the_chain_that_a_follower_reads`,
`one_aggregator_cannot_end_a_wait`, and `reproductions/clients/audit-believes-expiry.py`.
That script fails without the check of the order.

## Cost

Each expired round takes one small request for each aggregator.

# An aggregator with a retired receipt key stayed ready

**Found** by a model-run test of joined aggregators, which take a new key up to 15 s after the permanent ones. After `rotate-receipt-key --retire`, such a node refused every upload with `untrusted_receipt_key`.
Its `/readyz` still answered 200, so a load balancer would have kept its share of the devices there. A permanent aggregator that missed its restart did the same for good.

## Cause

Readiness never compared the node's key with the policy.

## Fix

`/readyz` and the status fail while the policy has retired the node's key, and name the remedy. The node still answers a device with `untrusted_receipt_key`, and still runs the round's clock.

## Tests

The test of the receipt key in `crates/onesum/tests/service/rollout.rs`.

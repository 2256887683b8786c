# A result was served while no replica held its outcome

**Found by** a model-run test of the service.

**How it showed.** A proxy refused every `AdoptOutcome`, and the sum was served nonetheless.

**Cause.** The quorum client remembers a certificate before it relays it, and the reconciler recorded whatever was remembered.

**Fix.** The reconciler relays a certificate to three replicas before it records it, as the finalizer does.

**Test.** `an_outcome_is_not_served_until_three_replicas_hold_it` in the aggregator's `tests/halts.rs`.
The test fails without the fix.

**Cost.** While a decided outcome cannot be relayed, its round answers `unavailable` instead of being served. A ledger that release 0.3 left
with an outcome that three replicas lack halts at its first start.

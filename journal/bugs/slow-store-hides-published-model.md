# A slow store hid a published model and a round's refusals

**Found by.** A model-run test of the service's promises, on real processes.

**How it showed.** The only store with the blobs was paused. The model gave the final `model_not_published`, and the list of refusals was
empty.

**Cause.** That of [unreachable-store-aborts-published-round](unreachable-store-aborts-published-round.md), in two more callers.

**Fix.** `model_not_published` needs a listing of the whole archive. The lack of a refusal file needs that too, or a store that has the
round's sum or member list.

**Test.** `absence::no_absence_is_final_while_a_store_is_down`.

**Cost.** While a store of the archive is down, a model without a file answers `unavailable`.

**Rejected.** Requiring the whole archive for refusals: `suspects` would fail whenever one store is down. Storing empty lists: it adds a
write to each finalization, and does not cover earlier rounds.

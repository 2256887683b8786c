# A round that is verified after its epoch has ended is not witnessed

**Found** by a model's reading of the client, and reproduced against a mock service. It is open. A device verifies a round in the gap of a recovery. If every store later loses that certificate, the device accepts `round_in_gap` for it.

**Cause.** The witness takes only outcomes of the latest epoch, and `ended_epochs` records only what the witness held.

**Fix to try.** Let a witness store raise `ended_epochs` directly. Putting the outcome in the witness does not do: it cannot replace one of the latest epoch, and would replace one of its own epoch without a check of their link.

**Test.** The expected failure `a_round_that_was_verified_after_its_epoch_is_never_reported_as_a_gap`.

# A round that was verified after its epoch had ended was not witnessed

**Found by.** A model's reading of the client. It was reproduced against a mock service.

**Symptom.** A device verified a round in the gap of a recovery. Once every store had lost that certificate, the device accepted `round_in_gap` for it.

**Cause.** The witness takes only outcomes of the latest epoch, and `ended_epochs` recorded only what the witness had held.

**Fix.** Every verified outcome goes to the store with the witness's update, also the one that comes with an open round. If the witness does not cover its round, the same write raises `ended_epochs`.
Putting the outcome in the witness does not do: it cannot replace one of the latest epoch, and would replace one of its own epoch without a check of their link.

A phone's `verifyResult` had the same mistake. It believed a stored `ROUND.gap` after a later certificate of that epoch had disproved it.

**Cost.** One write of the device file for such an outcome. No format changes.

**Test.** `a_round_that_was_verified_after_its_epoch_is_never_reported_as_a_gap`, which was the expected failure. The mobile binding has `a_round_that_was_verified_after_its_epoch_is_never_a_gap`
and `a_later_certificate_of_the_epoch_disproves_a_stored_gap`. Each fails without the fix.

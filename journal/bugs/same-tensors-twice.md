# Equal tensors joined a second round or task

**Found by.** A model-run test of the clients.

**Symptom.** One file was saved in two rounds with the weights 50 and 51, and in a second task with another `clip_norm`.

**Cause.** The hash covered the values after weighting, clipping and rounding.

**Fix.** Each attempt also records a keyed hash of the tensors as they were given. It ignores order, shapes, the width of types and zero tensors, since a second schema can change them all.
The first version ignored names too. A model-run test then showed that two counters which swap their values counted as one update.
Any equal hash identifies an update, so older histories still count, and so do a copy's refusals.

**Cost.** One more hash, of eight bytes an element, in `encode`, and 90 bytes an attempt.

**Test.** `equal_tensors_join_no_second_round_with_another_weight_and_no_second_task` and `a_stale_update_stays_refused_with_another_weight` in the client's `repeated_tensors.rs` failed before the fix. The script that first showed it
has noise and expects no member, but such a device now [joins with zero](noise-repeat-leaks.md). It passed with a `noise_multiplier` of 0, and was then deleted.

**What remains.** An attempt that an earlier build recorded has no such hash, and a renamed tensor is a new one.

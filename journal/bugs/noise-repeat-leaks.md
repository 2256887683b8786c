# With noise, a device's absence revealed that its tensors repeated

**Found by.** A reading of the documents, which left the remedy to each app.

**Symptom.** A device whose training gave equal tensors twice was refused locally, and was missing from the second member list. A server can provoke that for certain data, by its choice of models.

**Cause.** `submit` held only the noisy values, so it could not build a zero update.

**Fix.** An update carries the scales of its noise, and `prepare_upload`, which every client calls, masks fresh noise alone in place of repeated tensors. The attempt keeps the hashes of the
tensors that it replaced, so a rerun gets its receipt.

Everything else that depended on the tensors had to go too:

| It depended on them | Now |
|---|---|
| The time before the upload | The zero update is drawn for every update with noise. |
| A lookup of the earlier receipt, without a named round | Only the very same noisy values count as a rerun. A round that has any attempt is taken at once, unless it has neither a receipt nor time left. |
| A lookup after a named round has closed | Any attempt in that round causes it. |
| `InconsistentModel`, if a server offers two models for one round | Zero is sent. |
| `StaleUpdate`, for refused tensors that come with a new token | Zero is sent. |

**Cost.** A second sampling of the noise, and four bytes a value, for each update with noise. `onesum submit` without `--round` encodes again, so its rerun after the close spends one more round of the
budget on zero. Device files have version 5.

**Test.** The three tests `with_noise_...` in the client's `repeated_tensors.rs` that concern a repetition failed before the fix. The Python test of a round with noise checks that 1,000 repeated updates leave only fresh noise of the
right size in a real sum. The script that first showed it passed, and was then deleted.

**What remains.** Tensors that a copy has refused are masked twice, which delays that one upload. A new update without a named round gets `ConflictingUpdate` in the last seconds of a round that has
the device's receipt, instead of waiting for the next: waiting only for new tensors would reveal them as new. It stays usable.

A model-run test of the fix found that a rerun from the stored values reported `is_repeated` as false. `a_rerun_from_stored_values_learns_that_zero_was_sent` covers that.

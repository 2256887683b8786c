# A phone stored a refusal for a round that it had witnessed

**Found** by a model-run test of clients. An upload's replies were lost, the phone saw its round published, and the service was recovered from an older copy. `resumeUpload` stored `REFUSED`.

**Cause.** [The fix of lookups](lookup-calls-witnessed-round-aborted.md) missed the binding's uploads, which took `round_in_gap` without asking the witness.

**Fix.** That gap is a lost outcome, so the upload is `EXPIRED`. **Cost.** None.

**Test.** `a_pending_upload_to_a_witnessed_round_in_a_gap_is_not_refused`.

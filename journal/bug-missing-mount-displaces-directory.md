# A missing mount displaces the intact directory (open)

**Found by.** A model-run test of the directory token and the automatic abort of a lost checkpoint, which together introduced it. No fix has been tried.

**Symptom.** A node with an empty mount point started 12 s before the others. They were refused, and a round with 1,000 receipts was aborted although its checkpoint was intact.

**Cause.** By reading: `replace_token` forgets the previous token and its observers, and `finalize/loss.rs` then trusts the empty directory.

**Fix to try.** Keep the previous token, and permit no automatic abort while a node sees it, or after a replacement during the round. If that fails, undo the automatic abort: a wait for the operator was the lesser fault.

**Test.** The expected failure `reproductions/recovery/missing-mount-displaces-directory.py`.

# A child that is forked during the first `submit` hangs (open)

**Found by.** A model-run test of [the fix for forks](bug-fork-holds-device-lock.md). No fix has been tried.

**Symptom.** 25 of 72 workers blocked for good in their own `submit`.

**Cause.** The child inherits a `OnceLock` in `pedersen.rs` that another thread is initializing. By reading, five more statics of the cryptography, protocol and tensor crates can do the same.

**Fix to try.** An initialization that never blocks, such as `once_cell::race::OnceBox`.

**Test.** The expected failure `reproductions/training/fork-during-first-submit-hangs.py`.

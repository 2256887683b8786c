# A bit that flipped after a validation aborted the round

**Found by.** A model-run comparison of release 0.5.0 with 0.4.0.

**Symptom.** One changed bit in a staged body entered the checkpoint, which could then not be unmasked. The round ended as `commitment_mismatch`.

**Cause.** Nothing read a body between its validation and its addition, and nothing checked the running sum.

**Fix.** The validator also adds a body's residues modulo each prime, and its syndromes' symbols. These checksums add as the bodies do, so they cover the running sum and the addition too, which a CRC would not.
The checkpoint is compared with their total after its write and before the append. An earlier comparison would miss a flip just before the checkpoint's digest.
After a mismatch the process reloads its last checkpoint from the stores, and the commit's devices upload again. Validating their bodies again would save those uploads, but would repeat forever if the flip is in a checksum.

**Cost.** For 2,000,000 values on a loaded Xeon, the crypto crate's `roles` benchmark took 0.8 ms for the checksum of a checkpoint, once in each commit. Adding eight bodies took 18.6 ms.
A validation runs the same kernel on bytes that are in the cache, so it should grow by less than that. Three alternating runs of `onesum bench` could not resolve it: 5.2 to 8.6 ms before, and 5.5 to 6.0 ms after.

**A wrong guess.** The first version sized the checksum for the ten primes of the smaller rings. The largest ring has 21, and the verifier's live round found the panic.

**What remains.** The checksum covers no entry, envelope or commitment.

**Test.** `a_body_that_changes_in_memory_after_its_validation_is_not_added` was the expected failure. The crypto crate's `tests/sums.rs` checks every degree, and flips bits of a checkpoint.

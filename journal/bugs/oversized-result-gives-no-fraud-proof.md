# The full check saved no fraud proof for an oversized wrong sum

**Found by.** A model-run test of the arithmetic, on real processes.

**How it showed.** An outcome certified rows of random 63-bit values. `onesum check` proved the fraud, but `result`, `audit` and `verify` only said that the file was too large.

**Cause.** They refused the file for its size before they had read its certified index.

**Fix.** After that error a client fetches the index. It proves the fraud by itself, or certifies the size up to which the file is then downloaded. A bundle's file is read up to a size that covers every index without a fraud. A phone's `downloadResult` still only refuses such a file; its routine check gives the proof.

**Cost.** None.

**Test.** `a_wrong_sum_that_exceeds_the_size_of_a_valid_one_has_a_fraud_proof`.

# Unmasking and verifying on all cores

## Problem

With 20,000,000 values the result came 2.1 s after the deadline, against a target of 2 s. One thread added the
checkpoints, unmasked and verified, while the aggregator's other cores were nearly idle.

## Choice

Blocks of the mask are independent. The hash is linear, so the hashes of consecutive parts add up to the hash of
the whole, if each part seeks its own public polynomials. Both are split into jobs of a few milliseconds, because the
next round's group commits share the pool. They are behind a feature, so a phone still starts no thread.

Idle Zen 3, 20,000,000 values, three runs of `RAYON_NUM_THREADS=8 cargo bench -p onesum-crypto --features baseline`:

| Step | One thread, ms | Eight threads, ms |
|---|---:|---:|
| Unmask | 257 to 274 | 47 to 56 |
| Verify | 355 to 362 | 73 to 86 |

Checkpoints are added in parallel too, which was not timed. The range check, the multiplication of the generators and
`encode_sum` remain serial. The encoding runs beside the verification.

# Cancelled commitments

## Problem

A commitment is now to the hash of the masked upload, which the aggregator can compute. So a colluding member can sign
any commitment that it likes less the others', and the enclave certifies a hash sum of the aggregator's choice. The
design assumed that the aggregator cannot then open it to a sum that depends on the honest updates. There was no
reduction, because `E` is chosen after the key is released.

## Attempt to break it

A toy had degree 4, two blocks, a 20-bit prime and one 6-bit slot. The aggregator fixed the hash of a chosen sum,
learned `K`, and tried all 101,041 noise vectors of squared norm at most 12, with a tolerance of 2.

| Hash bits | Trials | Forged | Predicted for a random function |
|---|---:|---:|---:|
| 4 | 1,000 | 100% | 100% |
| 6 | 200 | 40% | 39% |
| 7 | 200 | 2.5% | 3% |
| 8 | 200 | 0 | 0.2% |

So the freedom in `E` does forge a chosen sum wherever short preimages can be found, and the search showed no shortcut
beyond that. At real sizes it is an inhomogeneous Ring-SIS problem with a target that the adversary partly chooses.

## Options

| Option | Outcome |
|---|---|
| A blinding that only the enclave can sum, as in version 1 | Useless. The aggregator knows each `h`, so it subtracts `commit(h)` to get each blinding term, and cancels only the rest. Version 1 worked because the committed value was secret |
| The tag covers the commitment | Useless. The colluder holds its own seed, and tags anything |
| A second, blinded commitment to the plain update | Binding, but nobody can check it before the receipt, so one device could abort a round again |
| The release certificate includes a digest of the masked sum | Chosen |

The verifier already computes `M + a * K`, and now also hashes it with BLAKE3. In the random oracle model the
aggregator must know that value before the release, when the honest uploads are pseudorandom, and it determines the
result. Nothing is left to choose afterwards. None of the toy's forgeries reproduced the masked sum that it had fixed.
The argument is on paper. A second, internal review found no gap in it.

## Cost

About 2 ms in each verification, and 3 ms for each round on the aggregator. The checkpoints must be added before the
release is requested, and not beside it. The enclave handles 32 more bytes, and must treat them as part of the one
decision that it makes for a round.

The digest also made a transient fault in adding the checkpoints final: a second, correct sum contradicts the decided
release. So the finalizer first checks the sum against the commitments, which needs no key and costs one batch check.

# Format 3's proof: row commitments that replicas verify, and split seeds

## Problem

In format 2 only the aggregator validates an upload. An aggregator with one credential can skip that for its own device, add any offset, and the sum still verifies. Each replica can also derive
every seed, so one replica's secrets expose every update. Replicas have 64 MB and cannot receive the masked updates, so they need a proof that they can check without them.

[spec/upload-format-3.md](../spec/upload-format-3.md) has the format, and [carry-code.md](carry-code.md) its layout. The feature `format3` is off until the service speaks it.

## Options

| Option | Result |
|---|---|
| Replicas check summed link values under one projection matrix | Broken: devices know the matrix, so the offset lies in its kernel |
| Replicas check summed folds, each under its own matrix | Broken: any offset splits over two honest uploads' kernels |
| Replicas audit a sample | The attacker waits for an unsampled upload |
| A hash-based proof | An estimated 0.5 MB, and the result would still need a commitment |
| **Pedersen commitments to the plain update, with a norm proof** | 111 kB. The commitments also let a device check single rows |
| Shamir shares of the key | Tens of kilobytes for each replica |
| **One seed for each replica, dealt to all the others** | 4.9 kB with post-quantum envelopes. Any two replicas unmask |

## Method

`cargo bench -p onesum-crypto --features format3 --bench format3`, for 2,000,000 int32 values, on one virtual Zen 5 core at a load average of 130 to 240. Times are in ms: the lowest and highest
median of three or five alternating runs. The load makes differences under about 30% meaningless. No Arm processor was timed.

## Cost

| At a1a0ac3b, for one upload | AVX-512 IFMA | AVX2 | Format 2, one run with AVX-512 |
|---|--:|--:|--:|
| Device: commit to the rows | 133-145 | 517-692 | |
| Device: mask and prove | 99-108 | 130-227 | 67 |
| Aggregator: validate and add | 5.5-6.5 | | 7.1 |
| Signer: expand the proof and open the envelope | 0.9-1.2 | | |
| Signer: check the seeds | 2.0-2.7 | 3.3-6.3 | |
| Verifier, in a batch of 32 | 2.1-2.9 | 3.2-6.1 | |
| All replicas together | 14-20 | | 1.9 |
| Device: check the whole result | 24-29 | | 41 |
| Device: check four rows, from 218 kB | 6 | 20-33 | |

**The servers' cryptography takes more than twice the time of format 2's,** and the replicas have three quarters of it. After the changes below, no function dominates a replica's profile. At degree 16,384
and without the carry code, the replicas take 9-11 ms.

## The curve

The row commitments take 48 million field multiplications. `curve25519-dalek` exports no mixed addition and no field, so the crate has its own, and tests it against that crate on every backend.
An earlier prototype, on Zen 4, took 3.13 s with the library's public API, 1.91 s with its own five-limb field and mixed additions, and 1.19 s with four 64-bit words.

| Field | Multiply instructions for one product | Roofline at 2.6 GHz | Measured |
|---|--:|--:|--:|
| Four 64-bit words, portable | 21, at one a cycle | 390 | 790-1,000 |
| AVX2, four lanes | 27, at two a cycle | 250 | 517-692 |
| AVX-512 IFMA, eight lanes | 7, at two a cycle | 65 | 133-145 |

The instruction rates are assumed. AVX2 is limited by its other instructions: a product of four lanes compiles to about 385, which at four a cycle gives 450 ms. It was 1.4 to 1.7 times as fast as the
portable field in five alternating runs, but it shortened a batch verification by only 6 to 14%. **Phones use the portable field,** with which the whole upload took 1.0 s in one run on this core.

Only the row commitments use buckets, whose addresses depend on the update. Blindings, the words, the range pads and the proof's mask select each multiple from a table in constant time.
`secret_flow format3` reports nothing outside the bucket sums, with AVX2 and with the portable code.

## The seed check

A signer checks `<c, a * k>` modulo each prime, under two private combinations. f46ecbdb took two transforms for each prime and combination, 72 in all. a1428bc0 computes `c * k(1/X)` once over the
integers, from four primes, in 24 transforms. By itself that changed the check from 3.9-4.3 to 2.3-3.6 ms with AVX-512, and from 6.5-11.5 to 3.3-6.3 with AVX2.

## Locating an invalid proof

A body of zeros with a constant proof costs a device nothing, and passes the aggregator. So a batch must name its invalid proofs. The verifier keeps each proof's combined equation, and bisects. It multiplies only
the first half of a range, and obtains the second by subtraction.

| Batch | Time |
|---|--:|
| One proof | 3.4-4.8 |
| 32 valid proofs | 66-93 |
| 32 with one invalid | 86-100 |
| 32 invalid | 124-173 |

By its count of points, one invalid proof costs the group operations of eight single checks. In the median of 24 runs over the eight full-size layouts, it added the time of 2.9 single checks, each with its expansion.

## What the tests show

Each rule has a test that builds the upload which breaks only that rule. A copy of the crate had 52 switches, each of which removed one check or one input of a hash. 51 made a test fail. The other halved the syndrome's length;
[carry-code.md](carry-code.md#a-wrong-guess) has the correction, after which it fails too. The switches are not on main.

## Not tried

- Points that arrive uncompressed. Decoding is about a tenth of a batch verification with IFMA.
- Constant-time row commitments. [curve-arithmetic.md](curve-arithmetic.md) has the later fields for AVX2 and NEON.

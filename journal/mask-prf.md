# The mask: a Ring-LWR key-homomorphic PRF

## Problem

The enclave has 64 MB and must release one key for whichever clients arrived. The server must recover
the exact sum of 2,000,000 `i32` values from up to 65,535 of them, and a phone has 80 ms for its mask and
its commitment together.

Timings are from one virtual core of an AMD EPYC (family 26, AVX-512), shared with other work.
[ntt.md](ntt.md) has the method. "Prototype" is throwaway code on tfhe-ntt that preceded this crate.

## Options

| Option | Result |
|---|---|
| An AES-CTR mask per client (`baseline::add_aes_mask`) | 2.0 ms for the phone, and the same for the enclave *per member*: 80 core-seconds and a 16 MB accumulator for 40,000 members. The upload is 16 MB. |
| Ring-LWR, six 50-bit primes, prototype | 15-23 ms with AVX-512 IFMA, but 39-66 ms with AVX2 and 40-59 ms scalar. tfhe-ntt grants its patents for non-commercial use only, and has no NEON code. |
| Ring-LWR, five 60-bit primes, prototype | 15-27 ms, and 31-38 ms scalar. With 320-bit fixed point the worst-case error allows only 56,402 clients. |
| **Ring-LWR, ten 30-bit primes** | 12 ms with AVX-512, 17 ms with AVX2, 55 ms portable. The enclave pays 5 µs a member, and holds 128 KiB. |
| Degree 8,192 | Halves the fixed cost, but is estimated at 79 bits with this modulus. |

Thirty-bit primes win because one algorithm vectorizes everywhere. NEON and AVX2 have no 64-bit lane
multiplier, so with 50-bit primes a phone would run the scalar row. The portable path is slower than that
row, but only 32-bit ARM, WebAssembly and x86 without AVX2 use it. No ARM device was timed.

## Details

- **Fixed point of 384 bits.** At 320 bits the error bound would also hold, with ten digits instead of
  twelve, but about one coefficient in 2^32 would differ from the exact floor. At 384 it is one in 2^96, so a
  big-integer implementation reproduces the bytes.
- **The error is at most n, not n - 1.** The exact floor would give n - 1. A coefficient whose fraction is
  about 2^-100 is rounded one lower for each client, but not for their sum. `prf.rs` constructs it.
  So 65,536 clients need 17 guard bits. Random keys never come near it: their error is about n / 2.
- **Sampling** accepts a 32-bit integer below 4q, which is already a valid lazy residue. Replacing rejected
  values in place needs no compaction, which only AVX-512 has an instruction for.
- **AES-256-CTR** rather than BLAKE3's XOF: the prototype expanded 16 MB in 1-2 ms against 27 ms with AVX2.
  A processor without AES instructions needs over 100 ms.
- **Key sums are `i64`**, because 500,000 16-bit coefficients overflow `i32`.

## Speed changes

| Change | Gain |
|---|---|
| Pack 64 words at a time, limb by limb, instead of shifting a whole word for each value | mask 13.3 to 12.0 ms |
| Widen the CRT terms to 64 bits once per tile | none: 12.0 to 14.0 ms. Reverted. |
| One allocation for the PRF's state instead of 21 | 68,600 short masks on four threads: 45 s of kernel time to 0.2 s, 109 s of CPU to 61 s. glibc trimmed the heap after each call. The single-threaded benchmark did not show it. |
| One code generation unit | mask 12.0 to 11.1 ms, commit 33.5 to 31.8 ms in one comparison; smaller in a second |
| A vectorized `add_masked` | Not written. The scalar carry chain takes 1.06 to 1.13 times as long as an XOR of the same buffers. [Several bodies a pass](masked-addition.md) later beat both. |

A short update costs 0.4 ms, which is twenty transforms and one block of sampling. The degree cannot
shrink with the dimension, because the modulus does not.

## Related work

None of these papers' full texts was available. This is what the sources that were read say.

- **OPSA** (ePrint 2024/476, abstract). Only keys enter the enclave; aggregation and unmasking stay outside.
  It has a single-mask variant on a key-homomorphic PRF, and a double-mask variant. onesum follows the first.
- **OPA** (arXiv 2410.22303, abstract). Clients speak once, using a seed-homomorphic PRG or a threshold
  key-homomorphic PRF, and secret sharing in place of an enclave. The abstract reports shortcomings in earlier
  threshold PRFs built on Boneh, Lewi, Montgomery and Raghunathan. onesum does not share keys.
- **Boneh, Lewi, Montgomery and Raghunathan** (ePrint 2015/220, known through the README of an implementation).
  It gives the simple rounding-based PRF in the random-oracle model. `F` is a ring version.
- **Willow** (ePrint 2024/936, a third party's notes). It releases a key sum too, and proves that safe from
  Hint-RLWE, with Gaussian keys and errors. Its second mask serves the simulator, and fairness among
  decryptors. docs/cryptography.md says why onesum omits it.
- **PAPAYA**. No description of its secure aggregation protocol was found.

## Open

Gaussian keys and explicit Gaussian errors would inherit Willow's reduction, where onesum has a heuristic.
They need a constant-time sampler in the enclave and more guard bits than the 16 that five 48-bit slots
leave, so the upload would grow. They were not built.

A first draft of the privacy section claimed a hybrid argument for a set that the aggregator picks after
seeing the uploads. That was wrong: each hybrid must know the set to keep its sum fixed.

# The commitment: a Ring-SIS hash, then Pedersen

## Problem

Any phone must be able to check the published sum, so each client sends a short additive commitment to
2,000,000 values. Committing must be constant time.

Timings are from one virtual core of an AMD EPYC (family 26, AVX-512), shared with other work.
[ntt.md](ntt.md) has the method.

## Plain Pedersen

`baseline::PlainPedersen`, one run on a busy machine. In the same run the chosen design committed in
47 ms and verified in 37 ms.

| Variant | Derive generators | Commit | Verify | Table |
|---|---:|---:|---:|---:|
| One value a point | 25 s | 28 s | 3.8 s | 320 MB |
| Five values a point | 5.4 s | 5.3 s | 1.6 s | 64 MB |

## Hash parameters

M is the ring degree and B the width of the public coefficients. The rows for M below 4,096 were
cost-only edits of `hash.rs`: they did the arithmetic of wider coefficients, and were not checked against a
reference. Security is `estimate_sis` in `scripts/estimate_security.py`, for 48-bit and 51-bit sums.

| M, B | Points | Primes to commit | Commit, ms | Verify, ms | Security, bits |
|---|---:|---:|---:|---:|---:|
| 4096, 60 | 4,096 | 4 | 53 | 27 | 281, 244 |
| **4096, 58, two coefficients a scalar** | 2,048 | 4 | **33** | **25** | 269, 234 |
| 2048, 110 | 2,048 | 6 | 43 | 30 | 251, 218 |
| 1024, 180 | 1,024 | 8 | 44 | 44 | 193, 167 |

With narrower vectors the gap widens: (1024, 180) commits in 71 ms against 45 with AVX2, and in 275 ms
against 124 on the portable path.

The library's constant-time multiplication costs the same for any scalar, so half-empty scalars waste half
of it. At B = 60 a field needs 128 bits, and two do not fit in 252. B = 58 is the largest width at which they
do for the target layout. It gives up 12 bits of an estimate that stays above the mask's 212 and far above
the curve's 126. Larger layouts, such as 500,000 clients of 2,000,000 values, fall back to one coefficient a scalar.

Overlapping the fields would allow any B. It was rejected because equal scalars would no longer imply
equal hashes, which is what reduces binding to Ring-SIS.

## Short vectors

Values go into the scalars directly whenever that takes no more points than the hash, by the same packing
code. Committing takes 0.04 ms at dimension 1, 0.24 ms at 100, 2.1 ms at 1,000 and 21 ms at 10,000.

## The multiplication

It takes about 19 of the 33 ms.

| Change | Gain |
|---|---|
| Batches of 32, 64, 256 or all points | None: 33.5 to 34.3 ms. The guess that the tables overflow the cache was wrong. Batches of 256 remain, to bound memory. |
| curve25519-dalek's IFMA backend, `--cfg curve25519_dalek_backend="avx512"` | commit 35.7 to 24.3 ms, verify 26.8 to 22.1 ms. It is a compiler flag for x86-64 builds, with run-time fallback. The library has no Cargo feature for it, so `cargo install --git` needs `RUSTFLAGS`. |
| The `core_hint_black_box` feature of `subtle`. By default each constant-time table lookup makes nine calls that cannot be inlined. | 21.1 to 19.0 ms with AVX2, on a busy machine. |
| Embedded compressed generators, each decompressed on first use | About 10 ms at start-up instead of the 21 to 26 ms that deriving 2,049 takes. The library has no constructor that skips the square root. |
| Our own curve arithmetic, eight points at a time | Not built. It would replace a vetted primitive, and NEON's two lanes would gain little. |
| Variable-time multiplication of randomly split scalars | Not built. A trace of both halves reveals the hash. |
| Caching the transforms of g | Not built. It would save about half of the hash, but needs 32 MB, and a phone commits once. |

## Constant time

A throwaway program marked the seed, the blinding and a full-range update as undefined for Valgrind's
Memcheck, then masked and committed at dimensions 77 and 90,001. The release build had no report on the
AVX2 and portable paths, and a deliberate branch on each output was reported. It gave the same result after the transform was
restructured and the barrier inlined. Valgrind cannot run AVX-512,
and NEON was not checked.

The baselines of this entry, and their benchmark, were deleted with upload format 2. Commit 12a38e3d has them.

# One NTT for every instruction set

## Problem

The mask and the hash together run 126 million butterflies for one update. The one fast library that was
tried has an unusable licence and no NEON code, so the crate needs its own transform, written once.

## Method

One virtual core of an AMD EPYC (family 26, AVX-512), Rust 1.95, release profile. Identical code varied by a
factor of 1.7 with the host's load, which first made a regression look like a gain. Comparisons therefore
interleave the variants over 6 to 12 processes of 20 runs each, and quote the minimum. The slowest process
is about 1.7 times that.

## Choice

A trait with nine operations on 32-bit lanes, and Shoup multiplication with Harvey's lazy butterflies. Short
strides need only an interleave after each layer, so the code does not depend on the lane count. The inverse
is the transposed network on reversed input, so it shares the forward twiddles. The tables take 1.3 MB, and the
same vector kernels build them on first use.

| Backend | Mask, ms | Commit, ms | Verify, ms |
|---|---:|---:|---:|
| AVX-512 | 12 | 34 | 26 |
| AVX2 | 17 | 43 | 40 |
| Portable | 55 | 131 | 156 |

The curve and AES libraries used their own vector code in all three rows. These gains are the reason for the
`unsafe` intrinsics. The NEON path passed the reference tests and the known answers under qemu-aarch64, with Rust 1.94.

## Roofline

A forward butterfly on 16 lanes is 12 vector instructions. The core retires one in 0.08 ns at best, so the
limit is about 1.0 ns. The transform takes about 1.8 ns. Closing the gap would save about 6 ms of the client's 46.

## Tried

| Change | Result |
|---|---|
| Two layers in each pass over memory, with AVX-512 | None: mask 12.0 to 12.2 ms, commit 33.5 to 35.6 ms. Reverted, and later restored with the changes below. |
| Loading vectors with `bytemuck::pod_read_unaligned` | Free in release builds. In test builds its overlap assertion was inlined into every load, and doubled the time of the forward transform. |
| Turning off overflow checks in curve25519-dalek for test builds | None. It was the first guess at that slowdown. |
| One polynomial in each lane, which needs no shuffles | Not built. The mask has 25 blocks, and a short update has one, so most lanes would be idle. |

## AVX2 on Zen 3

The phone missed its 80 ms there. Three alternating runs of the crate's benchmark on an idle Zen 3, medians in ms:

| Backend | | Mask | Commit | Verify |
|---|---|---:|---:|---:|
| AVX2 | Before | 23.6 to 37.7 | 54.2 to 60.0 | 51.4 to 55.0 |
| AVX2 | After | 17.0 to 21.8 | 45.7 to 48.5 | 43.3 to 44.4 |
| Portable | Before | 67 to 73 | 142 to 145 | 172 to 192 |
| Portable | After | 45 to 51 | 134 to 135 | 151 to 153 |

A later Zen 3 host had the same minimums, but its medians reached 27 and 63 ms for seconds at a time.

Only the total was measured there. The steps are from AVX2 on a heavily loaded Zen 5, as minimums of 48 calls.

| Step | Gain |
|---|---|
| The curve library's optimization barrier inlined; see [commitment.md](commitment.md) | The multiplication: 21.1 to 19.0 ms |
| Two long layers in each pass; all short layers in one pass, in registers; twiddles by broadcasting loads in place of `vpermd`; and the mask's rounding unrolled for each word | Mask 17.8 to 15.7 ms. Commit 46.8 to 44.6 ms, which the first step explains: the transform alone gained nothing on Zen 5. |
| Montgomery reduction of 64-bit coefficients: 18 instructions a vector in place of 27 | Its share of the profile: 3.2% to 1.6% |
| The mask's products computed in place, without a cleared accumulator | Products' share: 7.1% to 5.9% |
| `x - (2q - y) + 2q` in the inverse butterfly. LLVM had fused `x + y` and the preceding shuffle into `vphaddd`. | The inverse's short layers: 5.7% to 4.6% |
| Indexing in place of `chunks` when packing | None: 3.4% and 3.5% |
| Eight vectors in each iteration of the long layers, in place of four | None, on Zen 3: the least commit time was 44.9 ms against 45.1 ms. Reverted. |
| One generic `load_repeated` on `array::from_fn` | A loss: it was not inlined, and both times doubled. Each backend now has its own. |

A butterfly is 13 vector operations, so Zen 3's four pipes need 3.25 cycles for it. llvm-mca gives 3.9 for the long layers and
5.2 for the short ones, which also shuffle. What remains is the number of operations. These were estimated on paper and not built:

| Option | Estimate for the hash |
|---|---|
| Primes of 28 bits, which need fewer reductions | 10% less, for a second table of primes |
| Stopping the transform at the vector width, and multiplying the small polynomials directly | 10% less |
| Three primes in `f64` with fused multiplication | No gain |
| A complex `f64` FFT on 15-bit limbs | About half, but exactness and constant time would then rest on floating point |

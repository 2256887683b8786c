# The arithmetic of a validation reply

A replica spent 2.6 ms on a reply on Zen 3, against a target of 1.5 ms. A profile of d969c7a gave the transforms 21%, the column
weights 20%, arithmetic modulo the group order 13%, the link's inner products 12% and the share sums 10%. The aggregator's validator
shares all of those but the transforms. Replies had to keep their bytes.

## Method

A 32-vCPU Zen 5 virtual machine, at a load average of 115 to 290. Separate runs of one binary differed by a factor of two, which hid
every gain under 20%. So all versions were linked into one program that alternates them call by call, and reads the thread's CPU time.
Cells are the median and range of five runs, in ms, and the median ratio within a run. The machine has no cycle counter.
`cargo bench -p onesum-crypto --bench operations` times the same calls for one version. NEON was tested under qemu, and not timed.

## Each change, at 2,000,000 values

Each row adds one change to the row above.

| Reply | AVX-512 | AVX2 | Portable |
|---|---|---|---|
| Before | 1.63 (1.50-2.14) | 1.87 (1.80-3.11) | 4.68 (4.38-6.16) |
| 1. Integer correlation | 1.36 (1.17-1.72), 0.80 | 1.37 (1.31-2.26), 0.73 | 2.61 (2.44-3.44), 0.56 |
| 2. Column weights and link in vectors | 1.11 (1.00-1.38), 0.67 | 1.40 (1.32-2.14), 0.73 | 2.65 (2.46-3.47), 0.56 |
| 3. Eight rows of shares per pass (reverted) | 1.15 (1.02-1.42), 0.68 | 1.42 (1.35-2.20), 0.75 | 2.66 (2.47-3.51), 0.57 |
| 4. Share terms of the link reduced once | 1.10 (1.00-1.41), 0.66 | 1.40 (1.34-2.13), 0.74 | 2.65 (2.47-3.51), 0.57 |
| 5. Powers of the points computed once | 1.06 (0.96-1.34), 0.64 | 1.34 (1.28-2.10), 0.71 | 2.62 (2.42-3.45), 0.56 |

| Validating a body, ratio | AVX-512 | AVX2 | Portable |
|---|---|---|---|
| Before, ms | 4.50 (4.10-5.71) | 6.47 (4.53-7.52) | 8.37 (8.15-13.01) |
| Prefetching in the fold, and folding before hashing | 0.98 | 0.92 | 0.94 |
| Change 2 | 0.87 | 0.83 | 0.96 |
| Changes 3 to 5 | 0.87 | 0.83 | 0.95 |

A second series compared the final code with the first, with three runs for the smaller sizes:

| Ratio: AVX-512, AVX2, portable | 2,000,000 values | 20,000 | 1,000 |
|---|---|---|---|
| Reply | 0.61, 0.72, 0.55 | 0.62, 0.64, 0.49 | 0.86, 0.96, 1.01 |
| Reply after a cache miss | 0.91, 1.00, 1.02 | 0.93, 0.97, 1.08 | 0.86, 0.95, 0.96 |
| Validating a body | 0.85, 0.86, 0.96 | 0.79, 0.94, 1.02 | 0.93, 0.98, 1.00 |
| A phone's prepare | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 | 1.01, 1.01, 1.00 |
| A phone's verify | 0.99, 1.00, 1.01 | 1.00, 1.00, 1.00 | 0.99, 1.00, 0.99 |

A real replica with AVX-512, from `cargo bench -p onesum-launcher --bench entries -- 3000` with the two outputs of `scripts/build-enclave`
in alternation, three runs of two rounds each. Its measured build predates the revert of change 3.

| | Before | After |
|---|---|---|
| CPU per reply, ms | 1.88 (1.62-2.16) | 1.23 (1.12-1.65) |
| CPU per entry, ms | 0.125 (0.117-0.157) | 0.127 (0.115-0.191) |
| Peak resident memory, MB | 7.3 (7.2-7.3) | 7.3 (7.3-7.4) |

## Decisions

**The correlation** moves the key to the other side of the inner product, where the product is an integer below 2^58 for every prime.
It takes 10 transforms, not 3 for each prime. With three primes that made a reply 1 to 17% slower, so layouts of up to three primes
still multiply directly. A cache miss pays two inverse transforms for each prime, since the cache holds coefficients.

**Column weights.** Two prototypes competed: byte lookups with AVX-512 VBMI, and 16-bit multiplications. The lookups do nothing for AVX2, and
Valgrind cannot run them. The multiplications are one source for AVX2 and AVX-512, so `secret_flow` checks it, but as portable code
they were 4 ms slower than the table. So x86 multiplies, and the portable and NEON backends keep the table. With AVX2, a replica gains nothing
in this benchmark, where the table stays in the cache. The validator gains a tenth, probably because each body evicts the table.

**Share sums stay scalar.** They take about 400,000 multiplications of 64 bits.

| Attempt | Result |
|---|---|
| Eight rows per pass, so that a sum stays in registers | 1 to 3% slower. The compiler spilled the products |
| One limb per pass, with 4, 6 or 8 rows | No spills with 6 rows, and still 17 to 19% of the profile. I had wrongly blamed the loads and stores |
| 26-bit by 32-bit products, 64 rows per pass, vectorized by the compiler | The reply took 9% longer with AVX-512, 4% with AVX2 and 9% portable |

An earlier prototype with explicit vectors gained 0.2 ms on Zen 4. It takes four times the multiplications, so the portable backend would need a second implementation.

**Scalars stay with curve25519-dalek.** Changes 4 and 5 remove about 2,800 reductions modulo a prime and 450 scalar multiplications. What remains is about
15% of a reply, mostly the 1,024 wide reductions of its output. Our own Montgomery reduction would save an estimated 0.1 ms, which does not justify new modular arithmetic.

**Key pairs.** A query derived the round's public key three times. Now it uses the accumulator's key pair, or derives one until the
round has entries. That is an estimated 0.03 ms, and was not measured by itself. `hpke`'s `decap` derives the public key in every call, and only
items hidden from its documentation avoid that, so **an entry costs what it did.**

## Roofline

The cycles are estimates from instruction counts, for Zen 4 with AVX-512. The shares are from a Zen 5 profile of a library call of about 1.0 ms.

| Work | Million cycles | Share now |
|---|---:|---:|
| AES-256 of 1.6 MB | 0.36 | 7% |
| Ten transforms | 0.43 | About 12% |
| Column weights | 0.25 | 18% |
| Share sums | 0.21 | 17% |
| Inner products and scalars | 0.20 | About 28% |
| X25519 | 0.15 | Outside the call |
| **Total** | **1.6, or 0.45 ms** | The rest is sampling, hashing and erasure |

The replica is at 2.7 times that, on loaded cores. The roofline assumes the three things declined above: VBMI, explicit vectors for the share sums, and one
reduction for each scalar. With AVX2 the ratio of 0.72 estimates Zen 3's 2.6 ms at 1.9, which **still misses the target.**

# The verifier and the device without IFMA

## Problem

On Zen 3, which has AVX2 and no IFMA, the replicas took 45 ms for each update of 2,000,000 values, and a device took 0.55 s for floats against a target of 0.4 s.
The AVX2 field had ten integer limbs, and a product took about 385 instructions. Arm had no vector field, and only the row commitments used a device's threads.

## Method

`cargo bench -p onesum-crypto --bench verifier -- avx2`, and `--bench roles -- avx2 device [floats] [threads=4]`. **Zen 3** is an idle virtual machine, with three alternating runs of each build.
Its times have two modes a factor of 1.5 apart, probably as another tenant uses the same core. **Xeon** is an Emerald Rapids core under a load average of 60 to 160, restricted to AVX2.

## Result

Times are in ms on Zen 3, as the lowest and the highest of three medians. A batch includes the encoding of its row sums.

| | 3104aaf8 | After |
|---|--:|--:|
| Batch of 1, 2,000,000 int32 | 10.8-15.9 | 7.6-7.7 |
| Batch of 5 | 25.8-37.7 | 17.2-17.3 |
| Batch of 16 | 66.5-97.5 | 43.5-43.9 |
| Batch of 32 | 124-183 | 82.1-82.7 |
| Batch of 16, floats | 52.7-55.1 | 36.0-44.7 |
| Batch of 1; of 16, for 1,000 values | 1.0-1.7; 9.3-9.4 | 0.7-1.2; 6.5-10.2 |
| Decode and add a batch's row sums | 0.56-0.91 | 0.42-0.45 |
| Device: row commitments, int32; floats | 564-668; 204-224 | 437-452; 159-164 |
| Device: mask and prove | 151-160; 110-113 | 129-131; 90-102 |
| Device: table of multiples | 92-158; 77-114 | 24-25; 26-34 |
| Device: rotation | 59-61 | 32-36 |
| Device: whole upload with its table, on one thread | | 594-615; 304-337 |
| The same on four threads | | 220-243; 128-156 |

**So a proof takes 2.4 ms and a batch 5.2 ms more, a gain of 1.5.** The guess was a gain of 2.3, which only the Xeon showed. With IFMA, the curve's time hardly changed.

What each step gained by itself, on the Xeon:

| Step | Before | After |
|---|--:|--:|
| The field, in the compiler's order: eight rows of commitments | 20.4 | 14.8 |
| The products in a fixed order, which keeps the sums in registers | 14.8 | 11.8 |
| Both, with decoding and encoding in lanes: a batch of 16 | 95-111 | 72-77 |
| The claim's scalar work: that batch | 72-77 | 46-47 |
| Paired projections, 16-bit check words and digits without carries: mask and prove, floats | 127-143 | 105-110 |

## The field

| Representation | Vector operations for a product; a square | Result |
|---|---|---|
| Ten integer limbs of 25.5 bits | 244; 154 | Replaced |
| Twelve doubles of 21 bits, with exact products | Over 144 multiplications, on two ports | Counted only |
| Five doubles of 51 bits | 147; 111, and 20 to reduce each sum | Counted only. It saves 7% of a point addition, and its worst case has no margin |
| Four words with `mulx` and `adx` | An estimated 26 to 30 cycles for one lane | Not built. On Zen 3 it would equal the next row |
| **Six doubles of 42.5 bits** | 169; 112 | [floating.rs](../crates/onesum-crypto/src/group/floating.rs), for AVX2 and NEON |

A pair of limbs takes four operations: one fused multiply-add rounds the product into the column's high part, and another recovers what the rounding dropped.

## Roofline

The limit assumes four operations in each cycle at 3 GHz. The last column divides Zen 3's time by the Xeon's profile, so it is approximate.

| Stage, for 2,000,000 int32 | Work | Limit, ms | Zen 3, ms |
|---|---|--:|--:|
| Decode 285 points | 72 vectors of 262 squares | 0.18 | 0.4 |
| Their multiples | 28 windows: 1,995 vector additions of 1,330 operations | 0.22 | 0.55 |
| `Gamma * A` and its digits | 164,000 vector butterflies, and 229,000 symbols | 0.13 | 0.4 |
| `delta^T * C` | 688,000 vector operations | 0.06 | 0.2 |
| The weights of `M` | 426,000 lookups of two words | 0.14 | 0.3 |
| Inner products with the opening | 442,000 products of words, at one in each cycle | 0.15 | 0.4 |
| **One proof** | | **0.9** | **2.4** |
| The generators and the buckets, for each batch | 18,900 vector additions | 2.1 | 4.8 |
| Encode the row sums, for each batch | 63 vectors of 262 squares | 0.15 | 0.4 |
| A device's rows | 1,720,000 vector additions | 190 | 445 |

**What stands in the way:** no stage has over a quarter of a proof's time, and a thread of Zen 3 runs about two of these operations in each cycle, not four.
With 32 copies at once, a batch of 16 takes 57 to 78 ms, so the second thread of a core adds little. Two guesses at the cause were wrong:

- *The instruction count.* A point addition has 2,389 instructions. A variant with memory operands, of which a first form had 2,211, took the same time for a batch of 16: 44.1 to 46.7 ms against 44.1 to 46.5.
- *The code size.* Calling each product instead of inlining it made the rows 5 to 8% slower. So only the mixed addition inlines them, which keeps the crate's compilation short.

## Options for the cost of a batch

These are counted, in thousands of field multiplications.

| Option | Batch of 1 | Of 3 | Memory |
|---|--:|--:|---|
| **One bucket method for the generators and the proofs' points** | 587 | 698 | 0.3 MB |
| Six shifts of each generator, with buckets for each lane | 518 | 653 | 1.8 MB |
| 21 shifts, with one set of buckets and sorted digits | 426 | 561 | 6.2 MB, of a replica's 5 MB to spare |

Longer batches save more than either table. The row commitments' factors are products of 128-bit weights, but 14 sums of 18 points with short scalars cost more than one sum with long ones.
Square roots that the aggregator supplies would save each verifier 0.35 ms and cost the aggregator 0.4 ms, so they were not built.

## Arm

**No Arm device was timed.** The tests run under qemu. These are cycles for one addition to a bucket, from `llvm-mca` 22 on the compiled loop:

| Pipeline model | Scalar, 1,014 instructions | NEON, 955 for each point |
|---|--:|--:|
| Cortex-A55; Cortex-A510 | 1,197; 1,300 | 1,664; 1,393 |
| Neoverse N1, like Cortex-A76 | 925 | 476 |
| Neoverse N2, like Cortex-A710 | 233 | 427 |
| Neoverse V1; V2, like Cortex-X1; X3 | 213; 196 | 227; 230 |

The guess that NEON always wins was wrong, so a process times both kernels once. It may later move to another kind of core. Separate carry chains took the scalar loop from 1,111 instructions, and from 260 cycles on N2.
At 2.4 GHz, the 6.9 million additions for int32 would take 0.6 s on the newer cores, 1.4 s on Cortex-A76 and over 3 s on a small core.

## Threads

Four threads give 2.6 times the speed for int32 and 2.4 for floats, **against a target of 3.** Nine later runs gave 2.6 to 3.4 and 2.1 to 3.0, and pinning the threads changed little.
On the Xeon, about 40 ms ran on one thread alone, and no function had over 5 ms of that. The largest were the body's digest, the erasure of buffers and the public matrices. The rotation and the rounding of floats precede this time, on one thread.

## Constant time

The compiler turned a blend in the point encoding into a masked store with a secret mask. `secret_flow` reported it, and the blend now ends in a barrier.

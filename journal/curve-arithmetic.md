# The curve's field on fused multiply-add

## Problem

Without IFMA, the curve arithmetic was most of a device's time and over half of a verifier's. Its AVX2 field had ten integer limbs, and a product took about 385 instructions.
Phones used the portable field.

## Options

| Field | Vector operations for a product; a square | Result |
|---|---|---|
| Ten integer limbs of 25.5 bits | 244; 154 | Replaced |
| Twelve doubles of 21 bits, one fused multiply-add for each pair of limbs | Over 144 multiplications, on two ports | Counted only |
| Five doubles of 51 bits | 147; 111, and 20 to reduce each sum | Counted only. It saves 7% of a point addition, and its worst case has no margin |
| **Six doubles of 42.5 bits** | 169; 112 | [floating.rs](../crates/onesum-crypto/src/group/floating.rs), for AVX2 and for NEON |

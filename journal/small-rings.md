# A smaller ring for small tasks

## Problem

Format 3 chose the degree 32,768 for every task. Each of an upload's keys has that many coefficients, however few values there are, and every role transforms or
samples them. An upload of 8 values cost 9.7 ms over all roles, so a round of 1,000 members cost 10 CPU seconds. The tests run hundreds of such rounds.

## Options

Minimum times in ms, from `benches/roles.rs` in the dev profile, on one core with AVX-512. A round's total is one device, three seed checks, two proof checks and four additions.

| Values | Degree | Upload bytes | Device | Seed check | Proof check | Addition | Total |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 | 32,768 | 13,184 | 4.4 | 1.27 | 0.24 | 0.27 | 9.8 |
| 8 | 16,384 | 13,184 | 2.5 | 0.60 | 0.20 | 0.17 | 5.4 |
| 8 | **8,192** | 13,184 | 1.7 | 0.32 | 0.18 | 0.14 | 3.5 |
| 1,000 | 32,768 | 19,648 | 6.0 | 1.41 | 0.21 | 0.31 | 11.8 |
| 1,000 | 16,384 | 19,648 | 3.6 | 0.63 | 0.21 | 0.18 | 6.6 |
| 1,000 | **8,192** | 20,768 | 2.4 | 0.35 | 0.24 | 0.14 | 4.5 |
| 4,000 | 32,768 | 44,704 | 12.8 | 1.89 | 0.40 | 0.23 | 20.2 |
| 4,000 | **16,384** | 45,456 | 4.2 | 0.59 | 0.47 | 0.16 | 7.6 |

- **Work in proportion to the used columns** was the first idea, and is not possible. One coefficient of `a * k` depends on the whole key, which must be sampled and, for the link, projected.
- **A smaller degree** needs a smaller modulus for the same security: 5 primes at 8,192 give 159 bits, and 2 at 4,096 give 212. Three primes at 4,096 would be far below 150 bits, so int32 values, which need three, stop at 8,192.
  The smaller degrees reuse the primes of 16,384 and a prefix of their twiddles, so they needed no new kernel or table.
- **A relative allowance,** such as 5% of the upload, would sit next to the 6% by which 2,000,000 floats grow at degree 16,384, and flip large tasks. The allowance is 4,096 bytes instead.

## Decision

A layout takes the smallest degree whose upload is within 4,096 bytes of the smallest. `Layout::new` and the device's table of multiples, which takes 3 ms, are cached for each process.
The cache never waits for its lock, because Python programs fork.

## What remains

Of the 3.5 ms, 1.1 ms are X-Wing: four encapsulations and seven decapsulations. The rest of the profile is flat: no function has over 15%, and the group operations of the
proof together have about half. Tests that need no proof use `testing::prepare_unproved`.

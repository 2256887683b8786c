# The enclave's time per entry

## Problem

A replica took 0.14 to 0.15 ms per entry alone and 0.19 ms under load, against a target of 0.15 ms. Four
replicas see every entry, so each microsecond counts four times in the server's CPU per update.

Single operations are minimums of 2,000 calls on a busy Zen 5, with the curve library limited to AVX2.
Totals are from `cargo bench -p onesum-launcher --bench entries -- 8000` on an idle Zen 3, alternating.

## Changes

| Change | Its own gain per entry |
|---|---|
| Find small-order points in a table. The device key was decompressed a second time, and the encapsulation was multiplied by eight and inverted. | About 9 µs, estimated from the 4 µs of one inversion. The aggregator and the auditor gain it too. |
| The leader feeds after 192 new entries, not at each 100 ms poll | Not measured: the benchmark above already sends full requests. At 156 members a second, a replica gets about 3 requests a second in place of about 16, and under 192 entries, or 17 ms, more remain at the deadline. |

## Built and removed: a receiver of our own

The hpke crate derives the receiver's public key for each call (19 µs), and its X25519 takes 60 µs against AWS-LC's 29.
Commit 420648e composes `SetupBaseR` from AWS-LC and HKDF. With it and the table, an entry took 84 to 95 µs, against
136 to 170 µs before, three runs each.

It was removed. It made the key schedule that protects every update our own code, gave the project two HPKE receivers,
and put a C library in the enclave, all for 0.2 ms of the server's 20 per update.

Without it, an entry takes 143, 132 and 124 µs alone on Zen 3, against 170, 138 and 150 before. At full size on Zen 5 it takes
0.14 to 0.16 ms, against 0.19.

## Rejected

| Option | Result |
|---|---|
| Convert to Edwards form, to use the curve library's vector code | 52 µs against the ladder's 60. The two conversions take 13 µs, and points on the twist still need the ladder. |
| The same, with one inversion for a whole request | Would save 4 µs more, but `to_montgomery_batch` frees values that depend on the shared secrets without erasing them. |
| Precomputation on the enrolment key | Not built. The batch verifier already merges all terms of one key into one point, so only the aggregator's single check would gain, and it would need a second implementation of the ZIP-215 equation. |
| Batches in the aggregator | Not built. It validates an entry before it reads the body, so a batch would delay every upload. |

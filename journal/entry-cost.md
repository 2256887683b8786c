# The enclave's time per entry

## Problem

A replica took 0.14 to 0.15 ms per entry alone and 0.19 ms under load, against a target of 0.15 ms. Four
replicas see every entry, so each microsecond counts four times in the server's CPU per update.

Single operations are minimums of 2,000 calls on a busy Zen 5, with the curve library limited to AVX2.
Totals are from `cargo bench -p onesum-launcher --bench entries -- 8000` on an idle Zen 3, alternating.

## Changes

| Change | Its own gain per entry |
|---|---|
| Compose `SetupBaseR` from X25519 and HKDF, and keep the round's public key. The hpke crate derives it for each call. | 19 µs: one base-point multiplication and its inversion |
| AWS-LC's X25519 in place of curve25519-dalek's ladder | 31 µs: 60 to 29 |
| Find small-order points in a table. The device key was decompressed a second time, and the encapsulation was multiplied by eight and inverted. | About 9 µs, estimated from the 4 µs of one inversion. The aggregator and the auditor gain it too. |
| All three | **136 to 170 µs before, 84 to 95 µs after**, three runs each |
| The leader feeds after 192 new entries, not at each 100 ms poll | Not measured: the benchmark above already sends full requests. At 156 members a second, a replica gets about 3 requests a second in place of about 16, and under 192 entries, or 17 ms, more remain at the deadline. |

The price is 0.8 MB of resident memory, and C code in the enclave. That code parses nothing: it gets two
32-byte strings, and every other node already links it for TLS. It is behind the `decapsulator` feature,
so the mobile library does not. Devices still use the hpke crate, and a test compares both receivers on
over 500 points, those on the twist and of mixed order included.

## Rejected

| Option | Result |
|---|---|
| Convert to Edwards form, to use the curve library's vector code | 52 µs against the ladder's 60. The two conversions take 13 µs, and points on the twist still need the ladder. |
| The same, with one inversion for a whole request | Would save 4 µs more, but `to_montgomery_batch` frees values that depend on the shared secrets without erasing them. |
| Precomputation on the enrolment key | Not built. The batch verifier already merges all terms of one key into one point, so only the aggregator's single check would gain, and it would need a second implementation of the ZIP-215 equation. |
| Batches in the aggregator | Not built. It validates an entry before it reads the body, so a batch would delay every upload. |

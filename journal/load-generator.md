# The load generator

All figures are from a 32-thread AMD EPYC virtual machine with 135 GB, while other builds and tests
held its load average between 60 and 95. They compare options; they are not the service's figures.

## The problem

The generator shares a host with the service and must start 222 phones a second. Each phone costs
more CPU than the server spends on it, and holds 12.8 MB for the 17 s that an average link needs. The
load must also be honest: a generator that slows down with the server, or that skips the client's
retry logic, hides the failures that it exists to find.

## Where faults are injected

| Option | Verdict |
|---|---|
| A separate HTTP client written for the simulator | Cheapest, but it would test its own retries and resumption rather than the product's. Not built |
| A TCP proxy per phone | Three descriptors per phone against a limit of 20,000, and TLS hides the requests from the history. Not built |
| A decorator between the client's retry logic and its HTTP stack | Chosen. Both halves are the real client, and every request is visible |

The decorator cannot see the socket. It waits 20 ms before it cuts a connection so that the bytes
before the fault are written, and it times the last byte when the HTTP stack takes it, which can only
overstate the receipt's latency.

## CPU per phone

The generator's CPU time per prepared phone at 2,000,000 values with TLS, everything included
(300 phones of `full-size.toml`, 100 Mbit/s links, no downloads; alternating runs):

| `reuse_commitments` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| false | 72.2 ms | 65.7 ms | 68.1 ms |
| true | 42.4 ms | 37.5 ms | 39.5 ms |

Reuse saves 42%, or about 6 of 15 cores at 222 phones a second. What remains is the mask, the body's
hash and the TLS send, which no phone can share.

Ways to make updates linear that were considered:

- **A sum of scaled base vectors** no longer fills the value range, or overflows it.
- **Bit planes of several base vectors** fill it, but each update reads 32 MB of stored vectors.
- **Concatenated segments**, chosen: six segments with 16 variants each give 2^24 distinct full-range
  updates from 96 commitments, and nothing is stored. Both modes then share one summation, which
  generates each distinct stream once and multiplies it by its count.

Exchanging segments between two members leaves the plain sum unchanged, so this mode's comparison is
slightly weaker. The per-phone checks of entries and receipts cover that case, and the mode is off by
default.

## Memory

Touching 56 GB of fresh buffers took about 34 s and 300 s of kernel time here, or some 70 ms per
12.8 MB: more than the rest of a phone. So bodies come from a pool that is sized from the plan and
touched before the first round. Downloads that skip the commitment are hashed and discarded rather
than stored. Regenerating each mask block by block during the upload would save most of the memory but
double the mask's cost, since the signed entry needs the body's digest first. It was [built later](generator-windows.md).

## Lag

The first version always ran the phones' computation at nice 10, so that a shortage of CPU would show
as lag and not as server latency. That was a wrong guess, because every other process on the host then
outranks the phones too. A 60 s round at the full rate had a median lag of 21 s although the generator
used only 361 s of CPU, and a 10 s round of the demo's size was aborted with 353 members.

The expected benefit did not show in the demo either (debug build, pairs run side by side on four threads):

| `nice` | p99 lag, three runs | p99 last byte to receipt |
|---|---|---|
| 0 | 16, 13, 19 ms | 179, 75, 123 ms |
| 10 | 21, 20, 22 ms | 293, 81, 153 ms |

The default is now 0. `stampede.toml` keeps 10, since its burst occupies every worker at once; that
benefit has not been measured.

A phone is on time by its *scheduled* start plus its own lag. Using the actual start of its upload
would have excused every phone that the server kept waiting.

## Shards

The first idea was for each shard to report a partial sum, or a fingerprint of one. But updates follow
from the seed, so each shard can compare the whole sum exactly, and reports stay small. The merge only
has to confirm that the outcomes agree and that the shards' members add up to the certified count.

## Validated uploads

A proof covers the whole masked update, so phones can no longer share commitments. The shared segments
remain, as `reuse_segments`, because they still make the expected sum cheap. Two savings are left. Neither
was timed by itself.

- A complete body is written straight into a pooled buffer, for the reason under [Memory](#memory).
- A phone that will stop early sends a tagged header and then zeros, from a mapping that it never writes.
  A fifth of the full-size scenario's uploads then need neither a proof nor a pooled buffer.

With 2,400 phones of 2,000,000 values at a load average near 95, the generator took 146 s of CPU for about
1,700 complete uploads, in the test profile. The arrival model puts the full-size peak at 50 GB of bodies.

Honest updates are narrowed to fit a norm bound. Letting the client clip them would have made the expected
sum depend on the product's own clipping.

To corrupt a replica's replies, a switch in the launcher would have shipped in the product, and the partition
proxies see only ciphertext. So a proxy for each aggregator ends TLS with the launcher's own key. In a run of
3,000 phones it altered 713 replies, and the aggregators counted 713. At a load average above 100, two such
rounds gave 4,627 and 379, with a median of 18 s to a receipt: the replica answered about every upload's
query, and most answers were discarded. Reporting both counts is what showed that.
With a budget for hedged queries, at a load average near 85, the same rounds gave 1,326 and 1,320, and a median of 0.3 s.

## A cheaper generator

At full size the generator used about 20 of 32 vCPUs and lagged by seconds, so a run on one host measured it and not the service.
A profile gave 60 ms of computation and 34 ms of I/O for each member. Of the 60, the projection took 18, the transforms 9, packing 8,
the commitment 6, BLAKE3 5, sampling 3.5 and the proof 2.

The seed is exported from HPKE with the device's id, so no two phones can share a key, and with it a mask, hash or commitment.
Only the message can be shared. All blocks of an update but the last are now signed choices among seven, which are overlapping windows of
11 random rows. Each is packed once, and a phone projects 16 rows instead of 125. The last block keeps the combined segments, so no two
updates of a round are equal at any dimension. Shared values now have a random sign: without one a sum grew with the member count and not
with its square root, and a download of 1,220 members' sum was 11.3 MB instead of 10.5.

Generator CPU ms for each member with its download, start-up excluded: median and range of three alternating runs. 1,700 phones of
`full-size.toml` with 80 Mbit/s links, on Zen 5 at a load average of 90 to 350.

| Build | All | Kernel | Downloads |
|---|---:|---:|---:|
| Before | 80.5 (73.4-82.0) | 15.5 (14.2-16.2) | 15.6 (13.4-18.1) |
| A: shared blocks | 58.2 (52.6-59.6) | 15.5 (15.4-16.3) | 14.0 (12.2-15.8) |
| A, one thread for each phone, downloads paced by 256 KiB, and a read buffer under TLS | 58.1 (53.0-62.0) | 14.3 (12.8-15.2) | 15.5 (14.1-16.5) |
| The same, but comparing downloads with the audited sum and without the read buffer | 53.7 (52.0-60.3) | 16.5 (15.9-18.1) | 13.6 (12.7-14.1) |
| All of these, on a later main | 55.3 (53.0-55.7) | 15.0 (13.4-16.3) | 12.4 (11.3-12.7) |

So shared blocks save 22 ms. Comparing saves about 3 ms of a download, and the read buffer about 1 ms. The wrong guess was that wake-ups
between the runtime's threads mattered: pinning phones left almost no `futex` call, and gained nothing that these runs resolve.
The server's CPU time per update was 24 to 35 ms in every build, with no trend.

At 20,000 values nothing changed: 12.3 ms (11.1-12.4) before and 12.5 (12.4-13.8) after. An update there is one block, and over 5 ms is
the commitment to a hash of 16,384 coefficients, whatever the dimension. The rest is mostly two TLS handshakes and signatures.

| Not built | Why |
|---|---|
| Caching `a_b` and `g_b` for a round | It would replace 3.5 ms of sampling by reading 29 MB |
| The hash from the key, by linearity | Truncated blocks break it. Correcting for the tails would save an estimated 2 ms |
| Preparing ahead | The key depends on the round's public key, and a body takes 14 MB while it waits |
| Larger writes | rustls takes 64 KiB at a time, and real links deliver less |
| A fixed-base commitment | It needs curve arithmetic of our own |

**As one of many shards,** a generator did work that grew with the whole run: it validated every entry (25 s for 280,000, at the 0.09 ms of a
small round), regenerated 2% of all updates, and polled and scraped every aggregator. Now only shard 0 validates and scrapes, a shard
polls eight aggregators, and independent updates come from the first 10,000 phones. For 400,000 phones x 2,000,000 values a shard takes
0.2 s to start, 0.9 s for the expected sum of 280,000 members, and 0.5 s for their 76 MB list (ten times that of 28,000), in the test profile.

## Waits

The receipt's latency counted from the first send, also a refused one, so under overload it mixed the wait for admission with the service's
latency. It now counts from the first send that was not refused. That alone would reward refusing, so the wait for admission and the excess
wait stand beside it. A link's schedule was absolute, and made up for any pause at the speed of loopback, which would have hidden a server
that stops reading. It now makes up for 250 ms at most.

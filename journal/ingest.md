# CPU per upload

The baseline is 802d325: the first commit
that ran a round from start to finish.

## Problem

Under simulated phones at 2M values, 802d325 spent 25.6 ms of aggregator CPU per receipted update in
its second round, against a target of 20 for all components (32-vCPU AMD EPYC guest, load average above 100).
`perf` put a third of that in work that has to be done, and the rest in moving bytes and waking threads.

| Share | Work |
|---|---|
| 14% | BLAKE3 |
| 7% | AES-GCM |
| 6% | Adding into the sum |
| 6% | The kernel's copy |
| 11% | Copies in rustls, hyper and staging |
| 25% | The rest of the kernel: system calls, wake-ups, context switches |
| 31% | Polling the task, allocation and the rest |

The first round cost 39 ms. There, 47% of samples were the kernel handing out fresh pages, which is
unusually dear in this guest. Staging never frees its chunks, so that is paid once per process.

## Method

`cargo bench -p onesum --bench ingest` runs a bare TLS server and any number of builds at the same time,
under the same traffic: 40 uploads a second each, at 30 Mbit/s in 16 KiB writes. Commit 110cf8d has all six
changes behind an `XBITS` switch. The machine was loaded, so only figures of one column compare.

| Change | Added in this order, ms | All but this one, ms (two runs) |
|---|---|---|
| Bare TLS receive, hash and add | 12.4 | 17.1, 17.3 |
| 802d325 | 22.8 | |
| Running sums in huge pages | 22.7 | not run |
| A 128 KiB read buffer under rustls | 23.2 | not run; the mark below lives in it |
| Fill hyper's buffer before each wake of the handler | 23.4 | 20.4, 20.0 |
| `SO_RCVLOWAT` of 128 KiB while much of a body remains | 19.9 | 29.6, 29.3 |
| Poll again on a wake-up from within the task | 17.4 | 21.3, 20.7 |
| Staging in huge pages | 16.8 | 21.6, 20.9 |
| hyper's buffer at 128 KiB instead of 64 | 16.5 | 20.3, 20.0 |
| All | 16.5 (1.33x bare) | 20.4, 20.0 (1.19x, 1.15x) |

## What was wrong in my guesses

I expected rustls's 4 KiB reads to be the main cost, and the read buffer to fix it. By itself it gained
nothing. A paced sender delivers one record at a time, so there is nothing to batch: the cost is the
wake-up, not the system call. Only the low-water mark changes how often that happens, and it is worth
9 ms by itself. A real phone's packets are smaller than these writes, so it should matter more there.

Filling hyper's buffer, and doubling it, were within noise of nothing, and were removed.

## Choice

The read buffer with the low-water mark, the local re-poll, and huge pages. Two need `unsafe` for one
system call each. The mark never exceeds the unread rest of the body, so it never
delays a last byte, and a timer lowers it after a second of silence, so a stalled phone's prefix is not
left in the kernel.

Not tried: kernel TLS, which this kernel lacks, and decrypting straight into staging, which needs an HTTP
parser of our own and could save at most the 12% that copies still take.

## Overload

With the arrival rate of `full-size.toml` on a saturated host, 802d325 answered `unavailable` and ran its deadline 14 s
late. The scheduler and the committer were tasks among thousands of runnable connections, so each of their
awaits cost a whole pass over the run queue, and the node concluded that it had lost the ledger.

The HTTP server now has its own threads. Two aggregators ran side by side, each pinned to one core and
offered 2,600 phones in a 30 s round (one run, load average about 150):

| | Shared threads | Own threads |
|---|---|---|
| `unavailable` replies | 1,739 | 86 |
| On-time phones with a receipt | 99.45% | 100% |
| Mean time per commit | 1.08 s | 0.59 s |
| CPU per update, cold memory | 29.4 ms | 28.8 ms |

## The whole service, on an idle host

802d325 and 5647b22 alternated three times under the full-size rate in two 60 s rounds (32 vCPUs of
AMD EPYC Zen 3). Figures are server CPU per update in ms, in run order.

| | Round 1 | Round 2, without downloads | Round 2, kernel, with downloads |
|---|---|---|---|
| 802d325 | 60.3, 42.8, 48.1 | 42.9, 41.7, 45.6 | 12.7, 12.1, 13.3 |
| With the changes | 38.4, 40.2, 38.2 | 38.8, 42.1, 39.6 | 10.5, 11.2, 10.6 |

The first round gains 20% at the median. The second gains 8%, and the ranges overlap, against 28% in the
table above. The simulated phones write 64 KiB at a time, and that table's 16 KiB, so the low-water mark
has a quarter as many wake-ups to remove. That explanation was not tested separately.

## Larger, exact bursts

The variants of this section and the next were built behind switches, in two commits that never reached `main`. That code is gone.

At full size on Zen 5 the service still took 24.5 ms, and the benchmark gave 1.6 to 1.75 times the bare server, against 1.4 on
Zen 3. The profile had the necessary work at a third of the samples. Zen 5 does that work faster than Zen 3, but not a
wake-up, which costs an exit to the hypervisor and a cold cache. So I looked for fewer wake-ups, not fewer copies.

All figures are ms per upload from `--link-mbit-s 10 --write-bytes 65536`, on 12 vCPUs of a Zen 5 whose other 20 were saturated.
Only figures of one column compare. The first three had 32 uploads a second, and the others 52.

| Variant | Run 1 | Run 2 | Run 3 | Run 4 | Runs 5 and 6 |
|---|---|---|---|---|---|
| Bare server, 64 KiB reads | 19.6 | 18.5 | 17.9 | | |
| Before: a mark of 128 KiB | 31.4 | 30.5 | 28.8 | 26.0 | |
| One single-threaded runtime per core | 32.9 | | | | |
| mimalloc | 29.2 | | | | |
| **A mark of 512 KiB** | 23.8 | 23.5 | | | |
| and mimalloc | | 22.5 | 21.6 | | |
| and mimalloc, with two single-threaded runtimes | | 23.7 | | | |
| and mimalloc, filling hyper's buffer before each frame | | 22.8 | | | |
| and mimalloc, with a 17 KiB buffer in hyper | | | 21.7 | | |
| and mimalloc, prefetching the staging chunk | | | 21.7 | | |
| and mimalloc, with reads of 64 or 256 KiB | | | 21.8, 21.6 | | |
| A mark of 1 MiB (with mimalloc in run 2) | | 21.4 | | 19.6 | |
| **512 KiB or the exact rest of the body**, and fewer threads per addition | | | | 18.8 | 18.5, 18.7 |
| **and no yield within a burst**, and small reads outside one | | | | | 16.6, 16.8 |
| Bare server with the same bursts | | | | 12.4 | 11.9, 12.2 |

- **The tail mattered more than I expected.** The mark used to fall to one byte for the last 384 KiB or more, because I had
  not worked out how much hyper may hold. Its source shows that it reads only when it holds no frame, so the only slack needed is one
  TLS record. With 4 KiB writes, which are closer to packets, a 1 MiB mark with such a tail gained nothing (42.5 against 41.3 ms),
  and the exact mark took 28.6.
- **The limit of 32 local polls was exactly one burst of records,** so most bursts ended in a yield and woke a second thread.
- **A runtime per core was my first guess, and was worse.** Each burst then wakes a different idle core.
- mimalloc is worth 1 ms. It was left out: it would be a second C allocator in a binary that is also the client, and its reserved
  arenas defeat the tests that cap a process's memory.
- 1 MiB would double what the kernel holds, for about 1 ms.
- rustls's unbuffered interface still copies each record, so it would remove one copy of four. It was not built.

The bare server now uses the same socket. Otherwise the aggregator would have beaten its own roofline, which would have said nothing.

## The last milliseconds

With those changes, the full-size run on an idle Zen 5 fell from 24.5 to 21.6 ms. On an idle Zen 3, alternating three times with
0.1.0, it fell from 39.5, 39.6 and 40.1 ms to 33.6, 32.2 and 33.0, and the benchmark from 27.4, 26.4 and 28.3 to 19.6, 20.0 and 18.8.
In one run on Zen 5, 802d325 took 38.8 ms, 0.1.0 took 31.0, and this took 19.1, beside a bare server's 12.7.

Seven variants then ran side by side on all 32 vCPUs, twice:

| Variant | ms per upload |
|---|---|
| Bare server, with bursts of 512 KiB | 15.0, 15.4 |
| Unchanged, two copies | 22.9, 23.1; 24.9, 24.3 |
| Filling hyper's buffer before each frame | 23.9, 24.1 |
| Four HTTP threads in place of 32 | 23.0, 23.8 |
| mimalloc | 21.9, 23.3 |
| **Bursts of 1 MiB** | 20.1, 21.3 |
| The last three together | 19.5, 20.7 |

So I was wrong above that 1 MiB is worth only 1 ms, and took it. The timer still bounds what the kernel holds at one second of traffic.

The full-size run then gave 16.7 ms, and the benchmark 16.7 against a bare 11.8. That is a larger step from 21.6 than the table
predicts. It is one run, with a soak on four other cores, so some of it is the host.

## Bursts and the receive window

Every run above had a round trip near zero, which hid a cost to the phone. Linux grows a socket's receive window just enough
to fit its mark. So the window closed at the end of each burst, and the sender waited a round trip for it to open.

One 12.8 MB upload in plain HTTP went through a TUN device with a user-space delay and rate limit (1,500-byte MTU, no loss, BBR,
Linux 7.3, Zen 5). Figures are seconds, the median of three alternating runs. Runs differed by under 4%.

| Link | Round trip | Largest `tcp_rmem` | No bursts | Window of one burst | **Of two** | Of three |
|---|---|---|---|---|---|---|
| 10 Mbit/s | 100 ms | 6 MiB | 11.29 | 11.29 | 11.29 | 11.29 |
| 30 Mbit/s | 20 ms | 6 MiB | 3.62 | 3.62 | 3.62 | 3.62 |
| 30 Mbit/s | 100 ms | 6 MiB | 4.08 | 4.87 | 4.08 | 4.08 |
| 100 Mbit/s | 50 ms | 6 MiB | 1.39 | 1.89 | 1.38 | 1.38 |
| 100 Mbit/s | 200 ms | 6 MiB | 2.66 | 5.55 | 2.80 | 2.68 |
| 30 Mbit/s | 100 ms | 208 KiB | 10.32 | 23.76 | 14.90 | 13.22 |

The socket now raises its mark to two bursts once, which enlarges the window, and uses half of what the kernel granted.
`SO_RCVBUF` was not tried: it turns autotuning off, and `net.core.rmem_max` caps it. A third burst gains little, and lets the
kernel hold more when the server falls behind. Server CPU did not change: 14.7, 14.0 and 14.3 ms per upload before, and 14.7, 13.8
and 14.0 after (`--rate 25 --count 250`, side by side on 8 vCPUs).

I had suspected the last partial burst instead, and it never waited. The reply followed the last packet within 25 ms in every variant.
`onesum-transport`'s `tests/bursts.rs` checks this with a paused clock, so that the timer cannot hide a mark that is too high.

## With validation

Validation doubled the cost, so six more changes were tried. Variants ran side by side in the benchmark, with
[resident staging](resident-staging.md), on a 32-vCPU Zen 5 guest at a load average of 130 to 360. Each pass had 60 to 100 uploads of 14 MB.
Figures are the aggregator's CPU ms per upload in the second pass of three runs. Only rows of one table compare.

### Hashing at completion

Two uploads in five were abandoned halfway. Figures are for the HTTP threads, per started upload.

| Variant | ms |
|---|---|
| Hash and fold each chunk as it fills | 12.1, 11.4, 11.5 |
| **Hash and fold the complete body** | 10.3, 10.4, 10.3 |
| And non-temporal stores, with a fence after each frame | 11.6, 12.4, 10.8 |
| And non-temporal stores without a fence, which is unsound | 11.4, 11.0, 11.3 |

Without abandoned uploads the gain is within noise: 15.1, 13.9 and 15.6 ms before, and 14.8, 13.1 and 15.3 after. The price is about 5 ms on a receipt.

I expected non-temporal stores to gain 1 ms, as they had in a prototype on Zen 4, and they lost as much. The fence is not the whole cause.
That prototype also read the body past hyper, in larger pieces. They were removed, with their `unsafe`.

### Thread pools

| Background, HTTP and addition threads | Process, ms |
|---|---|
| 32, 32, 32 | 27.7, 28.0, 26.5 |
| **2, 32, 32** | 25.6, 26.1, 27.9 |
| 2, 10, 10 | 26.2, 28.0, 24.5 |
| **2, 4, 4** | 23.5, 26.5, 24.0 |
| 2, 2, 2 | 25.1, 32.2, 24.1 |

Two background threads are within noise by themselves, and are the default because those tasks mostly wait. Four threads in each other pool
saved 5% to 15%. That is the setting `thread_count` and not the default, since a pool that is too small caps throughput, and the load is not known at start-up.

### AES-GCM without AVX-512

AWS-LC uses VAES only together with AVX-512, which Zen 3 lacks. `OPENSSL_ia32cap=:~0x10000` masked it here.

| Cipher suites | HTTP threads, ms |
|---|---|
| AWS-LC with AVX-512 | 15.5, 14.2, 14.1 |
| AWS-LC without | 18.9, 17.3, 18.5 |
| **ring**, which uses VAES with AVX2 | 16.1, 14.5, 15.5 |

Nodes take ring's cipher suites on such a processor, and keep AWS-LC's key exchange and signatures. It was not measured on a real Zen 3.

### A shared tick

With links of 7 Mbit/s, whose bursts end by the timer, the HTTP threads took 14.3, 15.7 and 14.6 ms. Rounding the timers to a shared 25 ms tick
gave 14.7, 15.4 and 14.7, and with bursts of 2 MiB 14.6, 16.0 and 14.5. Neither was kept. A saturated host has few idle threads to wake, so an idle one may differ.

# Stall detection

## Problem

A 12.8 MB upload takes 205 s at 0.5 Mbit/s, so no total timeout works. A paused aggregator should still cost only seconds.
The client sees only when the HTTP stack takes the next chunk. hyper buffers about 400 KB and Linux up to 4 MiB more, so a
healthy slow upload is silent for long stretches, above all after its last chunk.

The transport has since [shortened that queue](send-queue.md) on Linux. Other systems and proxies still have it.

## Options

| Option | Verdict |
|---|---|
| A short idle timeout | 768 KB of buffer drains in 12.5 s at 0.5 Mbit/s, so healthy uploads are cut off. |
| A long idle timeout | Every phone at a paused aggregator loses a minute of a 3-minute round. |
| `TCP_USER_TIMEOUT` or the socket's unsent count | Not portable, and a proxy in between acknowledges bytes that the aggregator has not seen. |
| **Ask the aggregator** | Chosen. After 2 s of silence the client looks up its upload, and the reply has the bytes received, or the receipt. |

If the lookup fails, the client asks the other aggregators. A quick answer from one shows that the link works, and the upload
moves. If none answers, the phone is probably offline, and moving would only lose the prefix. The cost is one small request,
on a second connection, per 2 s of silence.

## Results

In virtual time against the mock service (`cargo test -p onesum-client --test client upload`):

| Fault | Cost |
|---|---|
| Aggregator paused mid-upload | 5 s |
| Aggregator crashed mid-upload | under 1.5 s, and the prefix |
| Reply lost or withheld | at most 2 s, no second upload |
| Six broken connections | under 2 s, no byte sent twice |
| 0.13 Mbit/s behind a buffer that takes the whole body | one request, never interrupted |

Against a real cluster over TLS, through a loopback proxy limited to 0.5 Mbit/s, a 1.92 MB upload took 31.4 s without a failed
request; the link alone needs 30.7 s. An aggregator stopped by SIGSTOP before the first request cost 3 s.

## What failed

- Behind a load balancer the lookup reaches another aggregator and shows no progress, and a fixed 9 s fallback cut off a
  0.5 Mbit/s upload. The fallback now adds the time that 4 MiB needs at the observed rate, until a lookup does show progress.
  A buffer that swallows the whole body hides the rate too; then the timeout doubles, and the third attempt succeeds.
- Always returning to the aggregator that holds the prefix looped forever at one that kept nothing. The client now leaves after three
  sends that add no byte.

# The client's send queue

## Problem

After every server lost power for 10 s, the p99 from last byte to receipt was 39 s, against 5 s. The measure starts when the
transport takes the last chunk, and the transport took up to 4.5 MB, a third of an upload, that it had not sent: 4 MiB in the
socket and 400 KB in hyper. So a phone "finished" during the outage, or while a saturated link still held seconds of its bytes.
The same queue makes a progress bar run ahead, and is still sent after a refusal.

## Options

| Option | Verdict |
|---|---|
| Count from the last byte that the server acknowledged | It changes a test that had failed, and hides the queue from the figure without removing it. |
| `SO_SNDBUF` | It also bounds the bytes in flight: 256 KB would allow 20 Mbit/s over 100 ms. Not built. |
| `net.ipv4.tcp_notsent_lowat` on the generators | It changes the test's machines, and no phone. At an eighth of the size it only halved the tail. I took that for a floor, but hyper's buffer had not been scaled down with the uploads. |
| **`TCP_NOTSENT_LOWAT` of 16 KiB, and 32 KiB in hyper** | Chosen. reqwest exposes neither the socket nor that buffer, so the transport uses the crates under it. The price is a connector of our own, for TLS roots and proxies. |

## Results

`onesum submit` of 12.8 MB through a token bucket, alternately, on a loaded 32-vCPU AMD EPYC guest with BBR. The link had a queue
but no propagation delay. The kernel's queue includes the bytes in flight, and the CPU time includes masking.

| Link | Seconds, before | After | Peak KB in the kernel, before | After | CPU ms, before | After |
|---|---|---|---|---|---|---|
| Unlimited | 0.31 to 0.58 | 0.46 to 0.55 | | | 152 to 202 | 149 to 193 |
| 500 Mbit/s | 0.51 to 1.04 | 0.75 to 0.84 | 1,663 to 2,599 | 351 to 418 | 121 to 197 | 144 to 201 |
| 50 Mbit/s | 2.4 to 2.6 | 2.4 to 2.6 | 1,269 to 1,443 | 360 to 375 | 162 to 193 | 202 to 236 |
| 10 Mbit/s | 11.0 to 11.4 | 11.0 to 11.1 | 634 to 637 | 273 | 151 to 209 | 204 to 207 |

The times include up to 0.5 s of waiting for a commit. More wake-ups cost about 30 ms of CPU on a limited link.

In the [total outage](total-outage.md), the phones whose last byte was taken during the outage fell from 143 to 145 of 8,700 to
15 to 19. **Those phones get their receipts no sooner**: the figure now starts closer to the moment at which the byte leaves.
The resent bytes fell from 9.2 to 10.0 GB to 7.2 to 7.5 GB, mostly for the same reason.

The mobile binding leaves HTTP to the platform, so none of this applies to it.

## Cost to the server

A full-size run after this change and the wider receive window cost 21.6 ms of server CPU per update, where an earlier one had cost 16.7. Alternating runs of
40 s rounds without downloads gave 25.8, 22.8, 22.7 ms before and 22.9, 22.9, 23.6 ms after, so I put the difference down to the host.

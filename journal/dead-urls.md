# A dead URL in a device's list

## Problem

A URL that refuses connections cost nothing. One that drops packets, or accepts and stays silent, cost 3 s for a small request and 5 s for an
upload. With one such URL listed, 98.9% of on-time phones got a receipt: the others had less slack than that before the deadline.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout | A slow link would never get a first reply. Not built. |
| Ask two URLs at once | It doubles every handshake. Not built. |
| Race only the TCP and TLS handshakes | It misses a silent server behind a proxy or without TLS, and a custom `Transport`. Not built. |
| Probe an upload sooner, and move it | A busy node is silent too, so overload would cause second bodies. Not built. |
| **Hedge small requests after 400 ms; send a body only to a URL that has answered** | Chosen |

A device fetches the open round before it uploads, so its normal traffic is unchanged. A stored upload, and the first upload to another URL after
`overloaded`, are preceded by that request, on the connection that the body then uses.

## Results

One round of 3,000 phones for each version, at the same time, with three aggregators and a fourth URL that accepts and stays silent. The host's load
average was over 200 on 32 cores. The time is from a phone's first request to the open round.

| First URL | Phones | Before: p50, p99 | After: p50, p99 | Requests for the open round per phone, before and after |
|---|---|---|---|---|
| Dead | 764 | 3,021, 3,160 ms | 419, 530 ms | 2.00, 2.03 |
| Live | 2,236 | 13, 105 ms | 14, 103 ms | 1.00, 1.05 |

Every phone had a receipt in both runs, because the uploads were small. In virtual time the cost is 400 ms and one request, also for a stored upload,
a result, and the URL after an overloaded one.

## What failed

With every URL silent, the hedges started within 800 ms of each other and then timed out together, after up to 24 s. In a test, a service that returned after 100 s
was found 24 s later. Attempts at URLs that have timed out are now a third of their timeout apart, and that test takes under 9 s.

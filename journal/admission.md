# Admission on a saturated link

This rate controller was [replaced by a limit on uploads](admission-by-latency.md).

## Problem

On [separate machines](separate-machines.md), one aggregator of ten had 80% of the bandwidth that its share
needed, and took the p99 of a receipt from 2 s to 13 s. Admission followed only staging space, so that node
kept accepting uploads while the others had room. Its own time from last byte to receipt stayed under 2 s on average:
most of the tail is bytes that wait in the phones' socket buffers.

## Test network

Network namespaces on one 32-vCPU AMD EPYC guest, with a token bucket and a 400 ms queue on each link, BBR and
a 9,000-byte MTU. Sizes and rates are an eighth of the full load: 1.6 MB uploads, 7,600 phones per 60 s round,
six aggregators with 54 MB/s each for a load of about 30, and three stores with 30 MB/s. The builds were not fully
optimized, and two size constants were scaled to match. Other jobs kept the load average between 50 and 140.
Each figure is one round, and every sum was exact.

## Which signal

| Signal | Why not, or why |
|---|---|
| Round trips to the ledger or the stores | They grow in a shared queue. On the tunnelled network the slow node's checkpoints got just one peer's share each, which suggests a queue per peer, where an idle connection would see nothing. Not built. |
| The rates of uploads | They depend on the phones' own links. Not built. |
| A configured bandwidth | One machine had half the bandwidth of the others, and not always the same one. Not built. |
| **The duration of a commit** | On the separate machines it went from 0.25 s to 1.1 s on exactly the saturated node, and it is what a receipt waits for. |

## One aggregator has 23 MB/s

Each row adds one change to the row above.

| Version | p99 of a receipt, s |
|---|---|
| No limit | 18.1, 11.7, 21.5 |
| Two slow commits set a limit, which grows 2% a second | 13.0 |
| A slow commit also limits while it lasts | 1.8 |
| Slow only beside the other nodes | 2.2, 2.3 |
| The limit grows with the cube of its age, and one slow commit renews it | 0.8, 1.1, 1.0 |

The first version waited for two commits that took seconds each, and by then the backlog was there. Steady
growth saturated the link again every ten seconds or so. The cubic curve stays low for longer, and ends sooner.

The client also asked a second aggregator for the open round after 50 ms, and uploaded to whichever answered first.
That gave 4.4 s without admission, and 2.0 s with it against 1.8 s. It doubles requests when everything is slow, and
both runs had a lagging generator. I removed it.

## Slow stores looked like a saturated link

With 14 MB/s per store, commits take 0.5 to 0.7 s on every node. My first defence was to lift the limit if commits
stayed slow after ingress had fallen. It was too late: all nodes refused together, again and again.

| Version | Refusals | On time with a receipt |
|---|---|---|
| No limit | 0 | 99.54% |
| Limit, lifted when it does not help | 6,580 | 98.99% |
| Slow only beside the other nodes, or past 2 s | 65, 177 | 99.74%, 99.39% |

The log already shows how often the other nodes commit, so the comparison costs no request.

## Every link is saturated

| Case | Version | p99, s | On time with a receipt |
|---|---|---|---|
| 15 MB/s on every aggregator | No limit | 83 | 81% |
| | Limit without the comparison | 6.6 | 41% |
| | Final | 9.6 | 40% |
| All servers are killed for 10 s, in a 180 s round | No limit | 57 | 99.17% |
| | Limit without the comparison | 45 | 99.46% |
| | Final | 47 | 99.68% |

With half the bandwidth, the run without a limit has more members only because its round ran far over its 60 s:
commits of over 2 s stop the round's clock. In that run 1,127 phones also gave up, after a timeout of only 40 s.
With a limit the round stays near its length, and takes what fits.

**Admission cannot fix the p99 after a total outage.** About 4% of the phones handed their last byte to the HTTP stack
just before or during the outage. They wait for its end and then send everything again, which is the whole tail. With
`net.ipv4.tcp_notsent_lowat` at one write on the generator they were 2.2%. Durable staging would save the
second upload, but not the 10 s. That proved to be [only half of the cause](total-outage.md).

## The refused phone

The HTTP stack went on sending a body after an early reply, and the server's lingering close read it all. The
simulator's link cut the body, which hid this. The client now ends the body itself. `Expect: 100-continue` would
save the first packets too, for a round trip on every upload. From its third refusal the client also pauses between
URLs, so that a long list does not multiply its requests. Neither change was measured by itself.

## The start limit with small uploads

A fault run on separate machines found that a total restart refused up to 40% of the phones on idle servers. The start limit counted only the
time to transfer an upload, but a small one spends most of its time waiting for its verdict. With that wait included, the interrupted round had
1,838 to 1,845 members instead of 1,122 to 1,169, in alternating runs of 2,000 phones. The full-size load was not run again.

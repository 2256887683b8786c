# Recovering from an outage of all aggregators

## Problem

On [separate machines](separate-machines.md), a power loss of all servers kept every receipt, but the p99 of a receipt was 39 s,
and only 90% of the slowest tenth got one. I had blamed [the whole tail](admission.md#every-link-is-saturated) on phones that
finished during the outage. That was half of it. No server had taken over 5 s for any receipt, and the links had run at 4.7 GB/s for 20 s after
the restart: 13 s of waiting phones, and every interrupted upload, had started at once.

## Test network

Network namespaces on one 32-vCPU AMD EPYC guest, with BBR and a 60,000-byte MTU. A third of the phones, 12,800, send real 12.8 MB
uploads to four aggregators, each with 375 MB/s behind a 60 ms queue, for a load of 216. All servers are cut off and killed 90 s into
the round, for 10 s. The old code gave 4.2% of receipts over 5 s and a p99 of 39 s in its first run, as on the machines.
Each figure is one round with about 8,800 receipts, and every sum was exact. Other jobs shared the host.

| Version | p99, s | Over 5 s, last byte after the outage | On time with a receipt, % | Slowest tenth, % | First request to receipt, mean s |
|---|---|---|---|---|---|
| Before | 39, 39, 37 | 202, 90, 58 | 98.66, 98.86, 98.90 | 85, 87, 87 | 19.4, 18.5, 18.5 |
| A [short send queue](send-queue.md) | 4.1, 10.2, 10.4 | 38, 100, 114 | 98.95, 98.70, 98.69 | 88, 85, 85 | 18.3, 19.6, 20.0 |
| Also two thirds of a round to repeat uploads, and a start limit that grows | 5.4 | 58 | 99.39 | 94 | 20.1 |
| The start limit is constant instead | 2.6 | 0 | 99.31 | 93 | 20.6 |
| **Three quarters of a round** | 2.2, 2.5, 2.5 | 0, 1, 0 | 99.57, 99.59, 99.54 | 96, 96, 95 | 20.1, 20.6, 20.4 |

The last column is over the phones that also had a receipt in the first run. **It did not improve.** The start limit moves the wait from the
end of an upload to before it, and leaves some bandwidth unused. What phones gain is that more of them get a receipt, and that
none stalls halfway. The first run of the short queue looked sufficient, and was luck.

## The stampede

[Admission](admission.md) hardly reacted, because all nodes' commits slowed together, which it takes for slow storage. The links dropped
packets, single connections backed off for 5 to 15 s, and clients abandoned 200 to 300 uploads as stalled.

| Option | Verdict |
|---|---|
| No comparison with other nodes after a start | There is no commit to time until the first uploads end, and by then the stampede has been admitted. Not built. |
| Clients wait in proportion to the outage | A client cannot tell an outage from its own link's, and other HTTP stacks would not do it. Not built. |
| The usual growing limit, from twice the earlier load | It passed the link's rate after 15 s, with most of the backlog still waiting, and so only postponed the saturation. |
| **A constant limit of twice the earlier load** | Chosen. No upload was abandoned. Any cluster that can lose one node of three at the plateau carries that load. |

A cluster with much more bandwidth than that clears its backlog later than it could. A review found that a third of a one-hour round refused a
later burst on an idle link, so the limit now ends after 60 s.

## The slow phones

A phone that needs 100 s for its upload cannot repeat it in the 90 s that remain. The later the outage, the more are lost: at 140 s, the old
code gave 96.18% of on-time phones a receipt, and 61% of the slowest tenth.

| Option | Verdict |
|---|---|
| Durable staging for slow uploads | It keeps the cadence, but adds a stored format and recovery to a stateless node, and helps only if the same disk returns. Not built. |
| A fixed pause after the restart | It would fit an outage at 90 s only. Not built. |
| **Leave three quarters of a round** | Chosen. 99% of these phones upload in 105 s, and the rest of the 135 s covers the wait for admission. At 140 s it gave 99.51% and 95%. |

**The result comes later by that extension**, 45 s and 95 s in these two cases, and "deadline to result" does not show it. I accept that for an
outage of everything, which is rare and delays the result anyway, and not for the loss of one node. So only a process that started
and then found no living leader extends a round, and only if a device asks it for a lost upload.

The first version let a round close before any device had asked. A check with phones that were silent for 3 to 9 s, as after a real
power loss, found that five of five restarts just before the deadline got no extension. The round now stays open for 10 s.

It can still err both ways. One restart counts as that of all if no survivor can take uploads for 2.5 s. A round that has under 1,000 members at the restart,
or whose few interrupted devices all ask other nodes, gets no such extension. The extension under the floor still prevents an abort.

## The time to repeat depends on the upload

In 90 s rounds the slowest tenth still got only 38% of their receipts. I expected the wait for admission to be the cause, and it was a small part. In a
reproduction on one host, each lost phone had started again within 14 s of the servers' return, half of them without any refusal, and was still sending at the
deadline. Three quarters of 90 s do not carry 14 MB under 1.7 Mbit/s. The extension also makes more slow phones count as on time.

The time to repeat is now that of one upload at 0.6 Mbit/s, 187 s at full size, between three quarters of a round and two rounds. Every process was stopped
for 6 s and then killed. Each figure is one round with full-size uploads, on a loaded host, and every sum was exact.

| Round; outage at | Phones | Slowest tenth, before | After | All on time, before | After |
|---|---|---|---|---|---|
| 90 s; 45 s | 1,400 | 69.3% (52 of 75) | 97.8% (136 of 139) | 98.26% | 99.78% |
| 180 s; 140 s | 1,800 | 91.8% (168 of 183) | 97.3% (179 of 184) | 99.16% | 99.72% |
| 180 s; 175 s | 1,800 | not run | 98.4% (181 of 184) | | 99.83% |

The result of such a round comes 52 s later than before, or 113 s in 90 s rounds. Later rounds [make that up](round-grid.md).

## On separate machines

One round at a30aa76, with the same fault and measure as before. For lack of machine time it had 14 generators in place of 16, no choice of the
faster machines, and a script for the downloads of an earlier, smaller round's result.

| | Before | After |
|---|---|---|
| p99 of a receipt | 39 s | 4.75 s |
| Receipts over 5 s | 4.2% | 0.97% |
| On time with a receipt; slowest tenth | 99.16%; 90.2% | 99.57%; 95.5% |
| Length of the round | 193 s | 240 s |
| `overloaded` replies | 6,077 | 87,831 |

The test network had predicted 0.5%, and the margin here is seven phones, so another run could miss. Receipts took longer on these machines, some of
which lost up to 21% of their CPU time to their hosts, and that puts more phones between their last byte and their receipt when the power fails.
I did not separate that from stalls after the restart.

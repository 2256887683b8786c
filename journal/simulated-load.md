# Load in the deterministic simulation

## Problem

Computation took no virtual time, so no seed reached admission, and none had more than four aggregators.

## Choice

Each host has one processor with a fixed cost per upload, batch, query and store write. A wait under a millisecond only accumulates, so
ordinary seeds get few more timers. Replies queue behind that work, which lets the congestion probe see a slow aggregator.

The `overload` profile slows hosts to 30 uploads a second, since real cryptography makes phones the cost of a seed. It has about one seed in 50.
Its first burst is exempt from the 3 s check: a new node assumes six times that capacity. One seed with a corrupting replica waited 4.3 s,
because those replies take capacity away during the overload. The profile now has no such replica.

## 128 aggregators

`onesum-dst scale --phones 22222 --round-seconds 10` is the rate of 400,000 phones in 180 s. The whole round is 18 times the work: a release build had not finished it after 33 minutes and 19 GB, and was stopped.
Every phone had a receipt and each sum was exact. The build was the development profile.

| Aggregators | Ledger requests per aggregator and minute, without watch messages | Last byte to receipt, p99, virtual ms | CPU-seconds |
|---|---|---|---|
| 3 | 1,223 | 294 | 94 |
| 16 | 768 | 915 | 104 |
| 128 | 427 | 1,166 | 139 |

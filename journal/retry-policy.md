# One retry policy for every client

## Problem

The Rust client and the phone binding each had their own failover. They differed in which URLs they excluded, when they believed that a round does not exist, and when they left a cache.
Each fix had to be made twice, and a proxy's status 499 ended an upload in both.

## Choice

`RetryPolicy` holds each URL's backoff and standing, the vote on absence claims, the pauses under overload and the count of broken sends. It has no I/O and no clock, and it is serializable.
The Rust client drives it on tokio's clock. A phone keeps it in the id of its request. Flower and the simulators use the Rust client, and Flower's wait through an outage draws the same pause.

| Option | Verdict |
|---|---|
| One state machine that also emits the requests | The Rust client hedges requests, and probes a body while it streams. A phone's stack has one request at a time, and reports no progress. Not built. |
| Phones use the Rust client's timeouts | A phone can be suspended for hours between two steps, so a wall clock would end every such transfer. Its 4 s backoff would also make over 100 requests in three minutes, where a phone makes 36. |
| **One policy, with a limit that each driver chooses** | Chosen. A phone passes the sum of its delays as the time, ends after `max_failure_count` failures, and spreads those over minutes. |

The policy stores the kind of each URL's last reply, not the reply. So if a vote ends at another URL's failure, a phone asks a claimant once more for the reply that it reports.

## What changed on a phone

| Event | Before | Now, as in Rust |
|---|---|---|
| A URL serves invalid data | It keeps its turn | It is excluded |
| A cache serves invalid data | Four failures for each cache | It is excluded |
| A minority claims absence while the others fail | Believed after seven claims | Believed after 15 s of delays |

## What is still separate

The order of an upload's requests. The Rust client sends again without a lookup after `overloaded`, and a phone sends one byte first, because its stack ignores `Expect: 100-continue`.

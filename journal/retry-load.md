# What retries and hedges cost the service

## Problem

A healthy deployment accepted 4.7 connections for each member, and an overloaded one up to 30. The scenario has 1.45 phones for each member, and each needs one connection for its model and one for its upload.
So the limit is about 3.1 with the scripted breaks, or 4.2 if most uploads then move to their [group's aggregator](upload-groups.md).

## Causes and changes

| Cause | Change | Evidence |
|---|---|---|
| hyper returns a connection to its pool from another task. A request that directly follows a reply precedes that task, and opens a spare connection. Every download did so, after the request that finds a live URL. | The transport yields before each request | 6.8 to 4.2 connections for each member |
| A refused body costs its connection, since neither side knows whether it will follow | A retry has only the last byte, without `Expect`, and the server keeps that connection | Client tests |
| A refused phone went on to every URL | After two, it adds one only after a pause that doubles | At most 6 of 9 URLs in 30 s, or 4 with a long `Retry-After` |
| `Retry-After` applied to one URL, so nine URLs gave nine times the retries | From the third refusal it pauses all, up to a limit that grows by 5 s | One request for each `Retry-After`, in virtual time |
| A service that takes over 0.8 s gets every request three times, which keeps it slow | The hedge delay is twice the last latency, and 6 s after three timeouts | 7 requests for five slow replies, where there would be 15 |
| Waiting phones kept their connections until the server's 30 s | The client closes one after 8 to 16 s | Not measured alone |

The last three came from a run on separate machines. Its aggregators reached `max_connections` during an overload, and stayed there after it: 86% of the requests had no reply.

**Overload.** Nine aggregators had six replicas on one vCPU, which finished about 110 uploads a second of 200 to 280. The host's load average was 100 to 220, and the runs are not a clean series.

| Client | Connections for each member, in each run |
|---|---|
| Earlier | 14, 25, 30. In the last two, the generator reached its 20,000 descriptors. |
| With the first three changes | 39, 6.0, 7.1, 5.3 |
| With all | 8.4 |

The run with 39 was not explained. It fits a storm of hedges, as in the earlier client's runs, and the generator's slots may have been scarce. In one more pair the generator had too little CPU to overload anything.

| Not built | Why |
|---|---|
| More TLS resumption | rustls already resumes within one transport. TLS 1.3 repeats the key exchange, so it saves only a signature of a 0.2 ms handshake, beside 1 ms for the connection. |
| Sending a small body without `Expect` | Each refusal would cost a phone the whole body |
| A connection pool of our own | It would close the race on a runtime with several threads too, where the yield only makes it less likely. It would also replace hyper's handling of stale connections. |

## A destroyed zone

A stalled upload asked two other URLs, always the same, and waited much longer if both were in its zone. It now asks two more after 1.2 s. After any timeout, no URL counts as having answered recently, so the lookup
that follows is hedged. With any third of nine URLs silent, an upload that starts at one of them has its receipt within 7 s of virtual time.

## The generator

In [run B5](zones-at-scale.md), 869 phones had no verdict. The probable cause is the generator, and it was found by reading, not reproduced. A refused phone gave up its slot, and waited for a new one inside its next request.
The client's timeout cancelled that wait, which sent the phone to the back of a queue in which new phones kept their places. The cancelled waits did not count as lag either.

| Change | Effect on the figures |
|---|---|
| A phone that has yielded its slot passes the new phones | New phones lag instead, which the verdict counts |
| A cancelled wait for a slot is lag | More lag is reported |
| The client chooses the URLs | The seed no longer fixes them |
| A request with only the last byte is recorded without bytes, and `wrong_offset` is no admission | The waits end at the same event as before |
| A phone's further connections take spare descriptors, and hedges wait for one | Near the open-file limit there are fewer hedges, where requests used to fail. That wait is not counted as lag. |

The first version took an upload slot for each further connection. That made slots scarce sooner, and phones then closed the connections that a real phone keeps.

**Still open.** A full-size member cost the generator 88 ms during its round, on AVX-512 and before the faster masking: 60% for bodies, 26% for links and requests, and 15% for the routine checks.
The generator sends no further phones to an extended round, since a scenario has no others. Its phones also skip the client's check for a proxy's body limit, which costs a device one more connection for an upload of over 64 KiB.

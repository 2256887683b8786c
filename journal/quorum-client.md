# The aggregator's client of the decision log

Format 3 and the decision log replaced almost every call of `onesum-quorum`. This entry has the choices that the
specifications leave to the client. Times are in round trips, counted on a paused clock by the tests in
`crates/onesum-quorum/tests/quorum`.

## From the deadline to the outcome

The target is 0.5 s. A direct use of `Proposer` takes 13 sequential round trips: the release's description, five for each of
the two commands, the sums, and the seed shares.

| Change | Saves |
|---|--:|
| A member that is known to hold the state gets no `AdoptState` before the vote. Its lock then comes with its refusal instead | 2 |
| The seed shares are fetched beside the sums | 1 |
| **Total** | **10 remain** |

The release names no masked sum, so its six round trips overlap the addition of the checkpoints. Computing the release in the
aggregator would save one more, but needs every batch's summed rows in memory or a second read of the blobs.

## Whom to ask for a batch

| Option | Calls for each batch of four replicas | With a hung replica |
|---|--:|---|
| Ask all, take the first quorum | 4, of which 3 verify, or a hung verifier stalls the batch | No delay |
| **Ask a quorum by load, and hedge** | 3, of which 2 verify | One batch in 5 s waits 250 ms, until a probe fails |

The replicas are the CPU bottleneck, so the first option's extra verifier would cost about 40% of the capacity. That is an estimate from the calls' costs.

Validation queries had a budget of hedges, because one query gives no hint whether a slow reply is overload. A batch has three calls,
so the others are the hint. A call is hedged only once it is three times slower than the batch's answered calls and the recent verifiers,
and only while no more calls are outstanding than other replicas could replace. The test of 1, 48 and 128 aggregators on overloaded replicas keeps
the old limits without a budget.

A rejection by one replica is usually true, and the second one is already under way. So a dissenter is replaced only when no call
is left that could confirm it. A liar then costs its batch one more round trip, and is asked last for 30 s.

## When a repair is stored

A repair must be durable before its recipient counts as holding the seeds, and one forwarder may lie.

| Option | Problem |
|---|---|
| Append, then store | After a crash between the two, the replica has summed seeds that it can never forward |
| Store, then append, and overwrite after a refusal | A deposed leader can overwrite a good repair with a false one |
| Store each sender's envelopes | The stores need a listing, and a false value stays for good |
| **Have the recipient check them, store, then append** | Two more decapsulations for each member |

The same check repairs rounds for which the replica has no accumulator yet. Repairs that a signer needed at intake are part of the stored
batch: without them, an upload from before two joins would be lost at the third, although it has a quorum's votes.

## Joins

The probe proposes them. Each index has a token bucket of four joins, with one more every 15 s.

The first version charged an index whenever a client saw its key change. With three aggregators that took turns, each saw two
joins as one, and the test counted 9 joins in 60 s instead of 7. A client now charges the difference of the epochs.

## What the simulation found

- With one replica down, an original and its empty copy behind one address decided the copy's join, because the original voted. Removing the copy again
  halted the log. The client no longer asks the joining index for its vote.
- A round whose seeds were lost made the feeder and the finalizer repeat a repair of 256 members for each replica. One seed forwarded 421,566 envelopes, and others
  exceeded the limit of 120 CPU-seconds. The feeder now backs off, and both send one batch at a time after a failure.
- With replicas that check 11 uploads a second each, one batch of 32 takes 2.8 s of the 3 s that a receipt may take. The table has the `overload` seeds among 0..1600 that miss this limit, of 34,
  with each change added to those above it. Each change also shifts every seed's timing, so single seeds are not comparable.

  | Change | Misses | Longest wait |
  |---|--:|--:|
  | Batches shrink towards a latency of 600 ms, to no fewer than 8 uploads, and at most double with each reply | 5 | 5.9 s |
  | That limit expires after 200 ms; the active batches hold 2 s of work, or 24 uploads before a reply | 3 | 3.7 s |
  | Batches shrink to 4 uploads | 1 | 3.4 s |

  A batch that needs a second call, for a faulty upload, a liar or a new link, passes the replicas' queues twice. The seed that still misses has a roster change.
  The changes were not measured on real processes.

## Wrong guesses

- `fetch_state` first took any quorum of replies. A removed process answered for its old state before the client had heard of the join, and
  so completed a quorum. The replies must be for one state.
- The cache of batches was checked only against the member list. A restored ledger can have the same members in other batches, and
  the feed then reset each replica without end.
- Equal outcomes no longer imply equal commands, since two proposers can collect different seed shares. Such proposers may open a ballot.

## Receipts at saturated replicas

The 34 `overload` seeds were too few. With that profile forced on 128 seeds, 14 missed the limit, and the longest wait was 5.2 s.
The traces of the longest waits were mostly of uploads at *other* aggregators, with a lying replica. Such a batch waits for a slot, and then passes the
replicas' queues two or three times, so the queue that the crowded node keeps there must be well under 1 s.

The table has 56 seeds with slow replicas from the seven worst groups, unless it says otherwise. Every row but the first also halves the
window after a close, and bounds the active batches to 1 s of work. Those two changes were not measured alone. Throughput is the mean count of receipts in the last 6 s of the slowdown.

| First batch size | Least limit | Other changes | Over 2.5 s | Over 3 s | Longest | Throughput |
|--:|--:|---|--:|--:|--:|--:|
| 8 | 4 | None; 128 seeds of both kinds | 20 | 14 | 5.2 s | 107.4 |
| 4 | 4 | The same 128 seeds | 9 | 3 | 4.9 s | 107.0 |
| 4 | 4 | One active batch; 72 seeds | 16 | 10 | 5.1 s | 60 |
| 4 | 4 | 16 uploads always active; 72 seeds | 16 | 9 | 4.9 s | 70 |
| 2 | 2 | 8 uploads always active; 72 seeds | 8 | 4 | 4.0 s | 70 |
| 2 | 2 | 4 always active, a quarter of the rate in the window; 72 seeds | 6 | 3 | 3.7 s | 65 |
| 4 | 4 | 8 always active; a small window shrinks early, down to 2 | 11 | 4 | 3.5 s | 67 |
| 4 | 2 | 16 always active, that window, a batch is formed only when none waits | 7 | 6 | 4.2 s | 72 |
| 2 | 2 | 8 always active, that window | 6 | 4 | 4.1 s | 69 |
| **2** | **2** | **4 always active, that window** | **4** | **2** | **3.6 s** | **67** |

Small batches gain the most. A batch of 2 wastes a third of a verifier's time, which the simulation does not charge, and which was not
measured on real processes. It applies to a burst that is queued before any reply, and while replies take over 0.2 s an upload.

The two seeds that still miss have a liar, so three replicas do all the work, and a burst of faulty uploads at another node directly after a close.

The simulated replica is harsher than a real one there. It frees its worker when a caller disconnects, although its processor is still busy,
so each queued call of a closed round is charged, not only the first. In an experiment that kept the worker, the seventh row had 5 seeds over 2.5 s and 1 over 3 s.
The simulation is unchanged.

The new timing exposed two gaps in the simulation's own parties. A trainer that retried across a recovery got `round_in_gap`, which is the documented answer.
And a clone's join was decided just after the clone's removal and the original's restart. The original then correctly asked for one more restart, which no simulated operator gave it.

# A receipt rested on one replica

A model-run test of restores reproduced this exception of the threat model.

**How it showed.** An aggregator reached only replicas 0 and 1, which acknowledged a watermark. Both lost their state, and caught up from peers
that lacked it. Replica 2 then acknowledged, and the device got its receipt. The ledger was later restored while replica 2 was down, and the
round was published without the update.

**Cause.** The aggregator counted each replica's last reply, however old. The argument for catch-up needs three replicas that hold the
watermark at one time.

| Option | Verdict |
|---|---|
| Let acknowledgements expire | It only shortens the window, and makes safety depend on a clock |
| Put the boot nonce in each reply | The aggregator learns of a new nonce only by asking again, so this adds a format change to the next option |
| **Ask again** | Each of three replicas must confirm the watermark in reply to a request that began after all three had acknowledged it |

The writes run in parallel, so the aggregator cannot tell which was last, and confirms all three. A confirmation swaps the held watermark for
itself. A replica that has lost it says so, and is written again.

**Test.** `an_acknowledgement_stops_counting_if_its_replica_loses_its_state_before_the_third`. Without the fix one replica holds the watermark at the receipt, and with it three.

**Cost.** One more round trip to the replicas before a receipt or a release, without a disk write. In simulated runs a watermark takes about ten
requests instead of four. No format changes.

# Validation in the aggregator

## Problem

The arithmetic gives a verdict on one upload and on one batch. The service must also give a device one verdict at all nodes, survive a faulty replica,
and keep the query out of the receipt's latency. The options below were weighed by reasoning; only the chosen ones were built.

## One verdict

| Option | Verdict |
|---|---|
| A key per refused device, read before each upload | One more ledger read per honest upload, and two nodes can still decide at once. |
| A cached set, like the revocations | A device that is refused at one node gets a receipt at another within the next poll. |
| **Refusals are records of the round's log** | Chosen. The log's order already decides between two batches with one device. A batch with a refused device is void in the same way. It costs one more append in a commit that has a refusal. |

## The query

Asking when the header arrives would spend 1.3 ms of a replica on every phone that drops out, and hold 33 kB for the whole upload. Asking after the last
byte adds a round trip to the receipt. It starts with an eighth of the body left, which is over a second at 10 Mbit/s.

A replica caches up to 1.6 MB per challenge, so a challenge per aggregator would not fit 48 of them. All derive one from the receipt key. The price is that
a leak of that key lets a device abort rounds until it is rotated.

## Wrong guesses

- I first fixed a round's model before the batch check. A review showed that an upload which was then refused could leave the round without a model.
- A mismatch after unmasking was confirmed by adding the checkpoints again. With the masked sum's digest in the release, a second, correct sum can no longer
  be released. The sum is now checked against the commitments before the release.

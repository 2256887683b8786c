# `audit` counted a published epoch as aborted

**Found** by a model-run test of restores. After two recoveries with an empty ledger, `audit` went from round 2 to round 2,000,001 and exited with 0, although round 1,000,001 was published.

## Cause

The second gap began at round 1, and so contained the whole first epoch. A follower continued at the end of the latest gap that contained the round.

## Fix

A reported gap ends with the round's own epoch. The client then asks for the next epoch's first outcome, and extends the gap only if that is missing too.
This also holds for the gaps that earlier releases signed.

`suspects` made the same assumption. It now finds each epoch's last certificate by bisection.

## Tests

`a_follower_yields_an_epoch_that_is_inside_a_later_gap`.
The test fails without the fix.

## Cost

One more outcome request for each epoch inside a gap. `suspects` makes about 20 for each recovery.

## Rejected

Stopping at each epoch's start without asking is sound, but the documented trainer loop would then assign its model to a round in another gap, and fail.

# A saved all-zero update could not recover its receipt

**Found** by a model-run test of the clients. After lost replies and the close, `submit zeros.npy --round 1` said that the round had closed, although the device was a member.

## Cause

A zero update belongs to no round, so the history has no first attempt for it. The lookup by a named round matched only zero updates with noise.

## Fix

With a named round, any attempt in it whose update was zero before noise identifies a rerun. The mobile binding resumes by round, and was not affected.

## Tests

`a_zero_update_recovers_its_receipt_and_still_joins_later_rounds`.
The test fails without the fix.

## Cost

If that attempt was not saved, the error is now `UpdateReused`, as for any other update, instead of `RoundPassed`.

# `--privacy-budget` weakened the stored budget

**Found** by a model-run test of training. An app stored a `dishonest_share` of 0.5. After `submit --privacy-budget` with the same limit, the device could spend 1.9 times its budget.

## Cause

The option stored a whole budget with the default share. Python and the mobile binding did the same when the argument was omitted.

## Fix

All three call `DeviceFile::update_privacy_budget`, which keeps the stored share unless one is given.

## Tests

`reproductions/training/budget-option-resets-dishonest-share.py`.
The test fails without the fix.

## Cost

A caller that wants the default share again must pass it.

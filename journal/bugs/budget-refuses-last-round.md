# A budget for N rounds admitted N - 1

**Found** by a model-run test of training. Budgets of `compute_guarantee(N).zcdp` for 13, 27 and 45 rounds admitted 12, 26 and 44. The example hid this with a factor of 1.001.

## Cause

The device adds N costs in floating point, the schema multiplies one cost by N, and the comparison was exact.

## Fix

The comparison has a relative tolerance of 10^-9, above the rounding error of the longest history (about 10^-10). The example's factor is removed.

## Tests

`a_budget_of_exactly_some_rounds_admits_that_many`.
The test fails without the fix.

## Cost

A device can exceed its budget by one part in 10^9.

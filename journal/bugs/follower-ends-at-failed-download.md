# A waiting Python follower could end silently

**Found** by a model's reading of the binding. If the download of a sum kept failing with `outcome_pending`, the iterator stopped, and a trainer's loop ended without an error.

## Cause

The follower took any error with that code for the end of the chain, including a summary of failed requests.

## Fix

Only the answer to the outcome request ends the iteration. The failed download raises `UnavailableError`.

## Tests

`test_a_follower_raises_if_a_finished_round_s_sum_stays_pending`.

## Cost

None.

# The slower of two overlapping submissions got no receipt

**Found** by a model-run fault campaign of the clients, 7 times in three runs. One run waited on a slow link while another saved the same update, and the round
closed. The slow run reported `UpdateReused` without a receipt, or that the round had closed.

## Cause

`submit` loaded the history once, so it did not know the other run's entry.

## Fix

After either error, `submit` loads the history again, and starts over if it has changed.

## Tests

`the_slower_of_two_overlapping_submissions_gets_the_receipt`.

## Cost

One more read of the device file for each of those errors.

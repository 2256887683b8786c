# A signal made a Python follower skip a round

**Found** by a model-run test of the Python package. After `KeyboardInterrupt` during a short `next`, the following call yielded the round after it, in 40 of 40 trials.

## Cause

The call checked signals only while it waited. It advanced and returned, and the interpreter then ran the pending handler, which discarded the item.

## Fix

The follower stores the item, runs pending handlers, and only then advances. The next call returns a stored item first. If exporting an item raises, the next call fetches that round again.

## Tests

`test_a_follower_skips_no_round_if_a_signal_arrives_during_a_short_call`.

## Cost

None.

## What remains

A signal between the return and the caller's assignment discards the value, as for any Python iterator. The call has then not raised, and `next_round_number` shows it.

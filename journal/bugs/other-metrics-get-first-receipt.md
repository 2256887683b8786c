# An update with other metrics got the first update's receipt

**Found** by a model-run test of the command line. A second `submit` with equal tensors and `--metric loss=9` exited with 0, and the published loss was the first run's 2.

## Cause

One hash served two rules. The one-round rule must ignore the metrics, and the match of a receipt must not.

## Fix

An attempt also records `noiseless_hash`, the keyed hash of all values before noise. A receipt is an update's only if both hashes match. Attempts of earlier releases lack it, and match as before.

## Tests

`equal_tensors_with_another_metric_do_not_get_the_first_receipt`, with and without noise.

## Cost

About 90 bytes more for each attempt, in device file version 4. An encoding with noise hashes the update once more.

# A cached outcome of a lost round stopped the trainer at every start

**Found by.** A model-run test of clients behind the shipped cache.

**How it showed.** After a rebuild from a backup, a cache still had a lost round's outcome. The trainer exited with `round_in_gap` when it requested that round's member list.

**Cause.** The trainer handled a gap only in the request for the outcome.

**Fix.** Once the chain shows the gap, a missing sum is recorded as the gap, and a missing member list counts against every device.

**Cost.** None.

**Test.** `test_a_trainer_passes_a_lost_round_whose_outcome_is_cached` in `tests/system/test_trainer_kills.py`.

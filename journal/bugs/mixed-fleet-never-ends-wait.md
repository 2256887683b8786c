# A mixed fleet did not end the wait after a reboot

**Found** by a model's reading of [confirmations](power-loss-stalls-live-fleet.md).

**Cause.** Confirmations and each round's uploads were counted separately, so 600 devices of each kind ended nothing.

**Fix.** The wait counts the union of their ids.

**Test.** `confirmations_and_uploads_to_any_round_count_together`.

**Cost.** None.

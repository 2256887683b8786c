# Full stores counted as healthy, and the round was used up

**Found by.** A model-run test of storage faults.

**How it showed.** Two of three stores had 32 KiB free. An aggregator without uploads stayed ready and counted time, so a round of 950 receipts was aborted. The status named no store.

**Cause.** A failed write is deleted, so a full disk keeps room for the small test write. Only the aggregator whose checkpoint failed knew of the failure.

**Fix.** A directory records a write that failed for lack of space, in a sparse file that all its processes see. Its test writes then fail until that much space is free, or no write has failed for 20 s. A test write of a checkpoint's size was rejected, since it would write 16 MB for each aggregator and store every 2 s. A threshold at the checkpoint's size would miss the batch files, which are larger for small models.

**Cost.** While a large task's commit does not fit on most of the archive, the smaller tasks pause too. A bucket's quota is still seen only by the aggregators that write to it.

**Test.** `test_a_round_pauses_while_two_stores_have_no_room_for_a_commit` in `tests/system/test_paused_rounds.py`.

# A recovery that dropped a reshape made the trainer discard its trained rows

**Found by.** A model-run test of training, on real processes.

**How it showed.** After a rebuild from a backup that preceded a reshape, the first sum shrank the model. The repeated reshape applied eight rounds later, and the trained rows returned as zeros.

**Cause.** The trainer took the recovered, older schema for a deliberate reshape.

**Fix.** If the first sum after a gap changes the schema, the lineage retains the removed elements and their moments, and a later reshape takes them instead of its template's. Retaining after every reshape was rejected: a row that an operator removes and later adds again stands for another word, and must start anew.

**Cost.** `lineage.json` has version 3. The checkpoint holds the retained tensors until the model has them again. A deliberate removal whose first sum directly follows a recovery is retained too. Rows that release 0.5.0 has discarded stay discarded.

**Test.** `each_sum_reaches_its_own_elements_through_two_pending_reshapes_and_a_recovery` in `onesum-training`, and `tests/system/test_trainer_kills.py`.

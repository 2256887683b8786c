# A reinstatement in a fork undid a later revocation

**Found by.** A model-run test of [the versions of revocations](../revocation-versions.md), on real processes.

**How it showed.** A backup had a reinstatement in epoch 2. A recovery from an old `authority` began another epoch 1, in which the device was revoked. `restore` reinstated it.

**Cause.** Versions were ordered by their epoch first, but the epochs of two branches have no order.

**Fix.** The sequence number now rises across epochs too. A decision is later only if neither its epoch nor its sequence is less. If the two disagree, the revocation wins.

**Cost.** An undo that the ledger made without knowing the revocation loses in such a fork, or if the clock was behind.

**Test.** `a_reinstatement_in_a_higher_epoch_of_a_fork_undoes_no_later_revocation` in the aggregator's `tests/revocation_model.rs`.
The test fails without the fix.

**Rejected.** Ordering by the sequence alone. A wrong clock after a recovery could then lose a revocation.

# A recovery disowned the results on a surviving store

**Found by.** A model-run test of earlier fixes.

**How it showed.** The ledger, the replicas and two of three stores were lost. After `recover`, a published round whose certificate every store had again counted as aborted.

**Cause.** Listing the archived states needed a majority of the stores, and `sign_recovery` discarded that error. It planned a new genesis, under which no earlier certificate verifies.

**Fix.** `read_stored_states` reads each store by itself. Unless a replica has a state, a store that does not answer fails the recovery until it is declared lost.

**Cost.** None. Those stores already had to answer for the map.

**Test.** `test_a_recovery_continues_the_state_on_the_only_surviving_store` in `tests/system/test_task_history.py`.

# A repeated recovery forgets the settings that surviving replicas have marked (fixed for a raised retention)

**Found by.** A model-run test of the fixes to `recover`, on real processes.

**Symptom.** `retained_rounds` was raised from 3 to 100 after the backup. The ledger, the stores and two replicas were lost, and `recover` was interrupted and repeated. The service continued with 3, and a restored sum expired.

**Cause.** A mark from before a recovery shows a lost map only while its version is not below the ledger's. That assumes one raise of the version, but each attempt raises it.

**Fix.** Each attempt gives the map each task's `retained_rounds` from the marks that it has inspected, if that is higher and from no earlier map. The first attempt thus saves it for the later ones.
The first fix covered only the first task, since no quorum answers for the others before the recovery. None is needed: the status that the inspection reads from each replica has every task's mark. A created task without an entry in the map is compared with its plan in the replicas' latest state.

**Still open.** The other settings, a lowered `retained_rounds`, and changes of the stores are still lost in this way.
Keeping the version at a repetition would cover them, but two maps with different cluster ids would then share a version. It was not tried.

**Tests.** `test_a_repeated_recovery_keeps_the_first_task_s_marked_retention` and `test_a_repeated_recovery_keeps_a_created_task_s_marked_retention` in `tests/system/test_task_history.py`. `test_a_repeated_recovery_keeps_a_marked_round_duration` shows the open case.

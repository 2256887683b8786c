# `onesum up` stopped a store whose disk was full

**Found by.** A model-run test of storage faults.

**How it showed.** Each supervisor failed with "cannot write processes.json", and stopped its store, so results got 503.

**Cause.** The first write of the process list was fatal, unlike the later ones.

**Fix.** It is logged and repeated.

**Cost.** None.

**Test.** `test_a_supervisor_outlasts_a_failed_write_of_its_process_list`.

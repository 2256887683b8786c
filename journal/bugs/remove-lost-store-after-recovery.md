# `remove-store` of a silent store took hours after a recovery

**Found by.** A model-run test of storage, on real processes.

**How it showed.** The command did not finish for an archive of two rounds.

**Cause.** It listed about 1,000 groups of certificates per recovery, and each listing waited for the silent store.

**Fix.** A side effect of the [bindings](added-aggregator-ignores-s3.md): a command makes no further call to a store whose binding it
could not read.

**Test.** `reproductions/storage/remove-lost-store-after-recovery.py`.
The test fails without the fix.

**Cost.** A store that starts during a command is not used by it.

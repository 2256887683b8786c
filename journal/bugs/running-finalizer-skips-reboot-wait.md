# A running finalizer skipped the wait after a reboot

**Found** by a model-run test of reboots. The replicas' hosts rebooted while the aggregators ran, and a closed round was published without any confirmation. No second sum was shown.

**Cause.** Only the ledger's record of the wait stopped the finalizer, and only before its first attempt. That record also lags by a probe.

**Fix.** The record, or a pending witness, ends the attempts. Each attempt first needs fresh replies of two confirmed replicas.

**Test.** `a_finalizer_that_retries_during_the_reboot_waits_too`. It fails without the fix.

**Cost.** One more round trip to the replicas for each finalization.

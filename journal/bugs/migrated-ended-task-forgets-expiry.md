# A lost ledger soon after a migration turned expired results into lost ones

**Found by.** A model-run test of the operator's tools.

**How it showed.** Release 0.5.0 ended five tasks whose retention had been raised. The ledger was lost 20 s after the first start of this release. The expired rounds of four tasks then answered `outcome_lost`, and `repair` failed.

**Cause.** Only the ledger has [the boundary](ended-task-forgets-expiry.md) of such a task. The periodic repair copied it to the record, but visits one ended task every 15 s.

**Fix.** The leader completes all such records as soon as it has read them, and any other aggregator after 5 s. Until that first start, the stores are as release 0.5.0 left them.

**Test.** `a_record_of_release_0_5_gets_its_retention_boundary_without_a_periodic_repair`.

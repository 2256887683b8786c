# A forced recovery can erase the only copy of the last certificate (open)

**Found by.** `forced_recovery_continues_the_epoch_that_only_the_replicas_know`, which failed on a loaded machine with `round_in_gap` for a round that had an outcome.

**Cause.** An outcome is served once the ledger and three replicas hold it, and reaches the stores a moment later. The test killed the aggregators in that moment, and reverted the ledger.
`recover --force` takes only the epochs from the replicas, and the new epoch erases their certificate.

**Not tried.** `recover` could take that certificate as a witness, as `restore` does.

**Tests.** That test now waits for the stores, and `forced_recovery_keeps_a_certificate_that_only_the_replicas_hold`, an expected failure, has the other order.

# A recovery erased the only copy of the last certificate

**Found by.** A test of forced recoveries, which failed on a loaded machine with `round_in_gap` for a round that had an outcome.

**Cause.** An outcome is served once the ledger and three replicas hold it, and reaches the stores a moment later. The new epoch erases it at the replicas. `recover` made it the ledger's pending witness,
but only if that ledger was not empty and was in the replicas' epoch, and only if they ran. By the code, an unready aggregator could also delete that witness before the epoch began.

**Fix.** `recover` reads each replica in that replica's own epoch, and writes the certificate in the transaction that begins the new one. An aggregator stores it before it takes uploads.
On one host the command starts the stopped replicas for that read. It starts none whose state is a copy, since that would start empty and could change the host's memory of the original.

A model-run test of that fix found that `recover` then failed if the nodes' user could not execute the program, or if `enclave_urls` named stopped proxies.
It now leaves out, with a warning, [a replica that it cannot start](recovery-omits-unstartable-replicas.md), and asks the others at their own addresses.

**Cost.** A start of those replicas. Their marks still prevent no recovery.

**Tests.** In `histories.rs`: `forced_recovery_keeps_the_epoch_and_the_certificate_that_only_the_replicas_hold`, `forced_recoveries_of_an_empty_ledger_keep_the_certificate_of_the_replicas`
and `recovery_keeps_the_certificate_of_stopped_replicas`. `second_recovery_supersedes_an_epoch_that_only_the_replicas_know` needs a fork, and now hides the stopped replicas' disks to get one.

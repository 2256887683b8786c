# A forced recovery forked from the replicas' epoch

**Found** by a model-run test of [the generation by `recover`](separate-hosts-copy-after-recovery.md). The ledger and the authority's directory came from copies that predated two recoveries, and the replicas were intact.
`recover --force` failed and said to run it again. The third run succeeded, and a published round then counted as aborted.

**Cause.** The command had read the later chain from the replicas, but kept only the fact that they were ahead, which `--force` overrides.

**Fix.** It stores that chain in the authority's directory, so the new epoch extends it and its rounds keep their certificates.

**Test.** `forced_recovery_keeps_the_epoch_and_the_certificate_that_only_the_replicas_hold`.

**Failed attempt.** The first version relied on one probe of 2 s, and its test failed once on a loaded machine. The command now also waits for a quorum's answers, as `restore` does.

**Cost.** More calls to the replicas, and one more timeout if they are silent.

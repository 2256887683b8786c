# `repair` checked a removed store instead of its replacement

**Found by.** A model-run test of recoveries, on real processes.

**How it showed.** etcd was paused for the first 9 s of `repair`. The command exited with 0, while the replacement store lacked a result.

**Cause.** That of [prune-deletes-retained-results](prune-deletes-retained-results.md): the ignored error also skipped the ledger's
changes of the stores.

**Fix.** The same.

**Test.** `absence::a_command_does_not_start_without_the_ledger`.
The test fails without the fix.

**Cost.** None beyond that fix.

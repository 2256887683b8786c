# `recover` succeeded on an unused etcd prefix

**Found by** a model-run test of recoveries.

**How it showed.** On separate hosts with their own `key_prefix`, the command reported a new epoch, and the task stayed halted.

**Cause.** It used a constant prefix, and took the empty result for a lost ledger.

**Fix.** The deployment file can name the prefix, for every command that runs without an aggregator's config. On separate hosts, `recover`
refuses an empty ledger and names that setting.

**Test.** `recovery_refuses_an_empty_key_prefix_and_uses_the_configured_one` in `tests/cli/hosts.rs`.
The test fails without the fix.

**Cost.** After a real loss of the ledger there, `restore` or an aggregator must run before `recover`.

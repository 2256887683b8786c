# One stale replica made a recovery ignore the stores

**Found by.** A model's reading of `read_stored_states`, confirmed by tests of the commands.

**Symptom.** A replica missed a raise of `retained_rounds` from 100 to 1,000. The other three then lost their disks, and the ledger returned to a snapshot. The recovery continued with 100, which expires retained results, although every store had the later map.
It also went on without a store that did not answer, and that might have had the only later state of the log.

**Cause.** Any one replica with a ledger mark or a state counted as proof that the stores had nothing later.

**Fix.** Both searches of the stores apply unless `n - q + 1` replicas have kept their state, as [the question to the delegates](recovery-omits-delegate-without-asking.md) already did.

**Cost.** With one surviving replica of four, or two of six, each store must answer or be declared lost with `--without-store`.

**Tests.** `a_stale_replica_hides_no_later_map_from_a_recovery` and `a_stale_replica_excuses_no_store_that_may_have_a_later_state` in `crates/onesum-admin/tests/commands/recovery.rs`.

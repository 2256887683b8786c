# A mount that is missing between two checks causes the automatic abort (open)

**Found by.** A model-run test of the fixes to stores and backups, in one run on real processes.

**How it shows.** Stores ran for 3 s without their mounts, and took both copies of a checkpoint. The round was publicly aborted as `storage_lost`, although its checkpoint was under the mount points.

**Cause.** A store keeps its access between two checks of its binding, which are 20 s apart outside the archive. So no change of its disk is recorded.

**State.** No fix was attempted, for lack of time. A store server could refuse checkpoints while it has no binding.

**Test.** `a_round_is_not_aborted_after_mounts_were_missing_between_two_checks` in the aggregator's `tests/known_issues.rs`, an expected failure.

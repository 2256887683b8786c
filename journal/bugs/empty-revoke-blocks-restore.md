# A `revoke` without ids counted as a lost command

**Found by** a model-run test of recoveries.

**How it showed.** A scheduled `suspects | revoke --file -` found nobody. After a loss of the ledger, `restore` demanded
`--accept-lost-revocations`.

**Cause.** Every command was counted in the ledger mark.

**Fix.** A command without ids changes and counts nothing.

**Test.** `a_revoke_command_without_devices_is_not_lost_with_the_ledger` in the aggregator's `tests/ledger_marks.rs`.
The test fails without the fix.

**Cost.** None.

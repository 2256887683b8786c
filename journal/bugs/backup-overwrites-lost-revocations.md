# `backup` dropped a revocation once the counts were equal

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** A task was recovered from an empty ledger, and another device was revoked. `backup` then replaced the only record of the
first revocation.

**Cause.** It compared counts of different commands.

**Fix.** It drops an id only if the ledger records its reinstatement, and otherwise fails and names `restore`.

**Test.** `backup_manifest::backup_is_refused_if_the_ledger_has_as_many_other_revocations`.

**Cost.** None. The first backup over one of 0.3.0 still compares only counts, since that release recorded no reinstatement.

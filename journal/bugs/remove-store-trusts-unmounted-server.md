# `remove-store` dropped the only store server while its mount was missing

**Found by.** A model-run test of the fixes to stores and backups, on real processes.

**How it showed.** The only store restarted on an empty mount point. `add-store` and `remove-store` exited with 0, and a published round then answered `outcome_lost`.

**Cause.** The command required only that the store answer a listing. An earlier fix covered directories, which have a token, and not servers.

**Fix.** Before the drain, and again after the copy, the command compares the archive's listing with the ledger's finished rounds. It fails if one lacks its certificate or its retained result,
and the store's disk has changed since that round opened.

**Cost.** Two more listings of the archive. After a real loss of results, the removal of that store needs `--accept-lost-results`.

**Test.** `replacement::the_only_store_is_not_removed_while_its_mount_is_missing`.

# `backup` and `remove-store` trusted a missing mount

**Found by.** A model-run test of the directory token.

**How it showed.** Both exited with 0 and copied nothing. `remove-store` dropped the only store of the archive, so a published sum read as lost.

**Cause.** Only the aggregator's monitor checked the token, after the comparison that it shares with the commands.

**Fix.** The token is part of that comparison, so it also binds `repair` and `restore`. `remove-store` lists the archive before it begins the drain, which cannot be undone.

**Cost.** None.

**Test.** `store_binding::a_missing_mount_is_refused_until_it_is_taken_over`.

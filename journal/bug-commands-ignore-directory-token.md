# `backup` and `remove-store` trust a missing mount (open)

**Found by.** A model-run test of the directory token. No fix has been tried.

**Symptom.** Both exited with 0 and copied nothing. `remove-store` dropped the only store of the archive, so a published sum read as lost.

**Cause.** By reading: `restrict_stores` checks the binding and the count, but not the token.

**Fix to try.** Deny a directory without the ledger's token there.

**Test.** The expected failure `reproductions/recovery/commands-ignore-directory-token.py`.

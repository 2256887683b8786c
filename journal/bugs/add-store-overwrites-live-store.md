# `add-store` replaced a live store in the ledger

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** With an earlier copy of the authority, `add-store` gave out store-3 again, and dropped the live one without a drain.

**Cause.** The id came from `deployment.toml`, and the ledger's entry was overwritten so that a failed command can be repeated.

**Fix.** It refuses an id that is removed, or that a store has been bound to at another URL.

**Test.** `store_binding::stores_keep_their_ids_when_the_list_is_edited`.

**Cost.** None.

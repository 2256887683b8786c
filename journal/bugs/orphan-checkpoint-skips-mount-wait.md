# An uncommitted checkpoint made a late mount abort a round at once

**Found by.** A model-run test of store outages.

**How it showed.** Both holders of a checkpoint went down, one more upload arrived, and they returned with empty mount points for 10 s. The round's 1,000 receipts ended in `storage_lost`.

**Cause.** The failed commit left a later checkpoint on the third store. The finalizer took that as proof that a lost batch had superseded the absent one.

**Fix, cost and test.** Those of [the missing mount](missing-mount-displaces-directory.md): one condition on the stores' disks guards both kinds of automatic abort.

# `restore` with another aggregator's config ignored the backup's removal of a store

**Found by** a model-run test of the first fix for a backup's store ids, which partly caused it. With SQLite, store-0 of four directories had been removed, and the ledger was lost.

[That entry](backup-numbers-directories-by-index.md) has the cause, as its failed attempt, and the fix and the tests.

# `restore` refused its own backup after the list of directories was edited

**Found by** a model-run test of the operator's tools.

**How it showed.** With SQLite, store-0 of four directories was removed and deleted from `stores`. The restore of a new backup then failed: "the archive needs 3 stores, but there would be 2".

**Cause.** The ledger does not know a directory by its path, so the backup saved each under its index. The first thereby got the removed id.

**Fix.** The backup saves the id of each store that has been identified, and uses an index only for the others. Directories match a backup by their paths or their number.

**Failed attempt.** The first version matched them by path or by an id equal to the index. A model-run test of it found that another node's configuration, whose paths differ, then ignored the backup's removals.
It also saved a removed directory that was still listed under its index.

**Cost.** None.

**Test.** `a_backup_saves_the_id_of_a_store_instead_of_its_index` and `the_directories_of_another_node_match_a_backup_by_their_number` in the aggregator's `tests/store_commands.rs`.

# `restore` gave an ended task expired pages of commitments

**Found by.** A model-run test of the core, on real processes. No release had the bug.

**Symptom.** A task had ended since its backup. A restore copied back pages that had expired meanwhile, and they kept their space, up to 7 GB on each store.

**Cause.** `restore` judged a page's expiry by the backup's pending round. A live task's maintenance then deletes such pages, but an ended task has none.

**Fix.** It skips each page that has expired by an ended task's last outcome.

**Not a bug.** A page's name shows no branch, so a fork's backup can add a second page for a round. But restoring it halts the deployment, and the recovery that follows ends every earlier round's need for pages.

**Test.** `test_a_restore_gives_an_ended_task_no_expired_commitments` in `tests/system/test_missing_files.py`.

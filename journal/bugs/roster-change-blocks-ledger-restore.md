# An early change of replicas made a lost ledger unrestorable

**Found by.** A model-run test of the operator's tools, on real processes.

**How it showed.** `add-replicas` or `replace-replica` ran before the first outcome of `default`. After a later loss of the ledger, `restore` refused the deployment's own stores as another task's, and no option overrode that.

**Cause.** The check verified the stores' first certificate with the trust file's voting keys, since an empty ledger has no chain.

**Fix.** A certificate that names the task's id passes too. The check guards against a wrong mount, not against a forgery.

**Test.** `tests/system/test_restore_after_growth.py`.

# A TLS rotation stranded the replica of an unfinished change

**Found by.** A model-run test of the operator's commands.

**How it showed.** `replace-replica` was interrupted, and both steps of `rotate-tls-authority` succeeded. The repeated command then waited for a replica whose certificate nobody accepted.

**Cause.** The rotation reissued and probed only the nodes of the deployment file, which gets a new replica only at the end of its change.

**Fix.** Both steps, and the conversion of cross certificates in `migrate`, include the replicas of an unfinished change. Reissuing at the repetition instead would have cut off a replica whose link the aggregators had completed meanwhile.

**Test.** `test_a_replacement_is_repeated_after_a_tls_rotation` in `tests/system/test_host_repairs.py`.

# A repeated `replace-host --address` evicted the new etcd member

**Found by.** A model-run test of restores.

**How it showed.** The repetition succeeded, but had removed the member that had just joined.

**Cause.** It looked for running nodes only at the old address.

**Fix.** If a node runs at the new address and an earlier call has revoked its certificates, the command keeps the member and the host's files, and takes only the remaining steps. Any other listener there is refused.

**Cost.** None.

**Test.** `test_a_repeated_replacement_keeps_the_new_etcd_member`.

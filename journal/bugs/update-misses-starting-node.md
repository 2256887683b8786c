# An update did not restart a node that was still starting

**Found by.** A model-run test of the operator's tools, on real processes.

**Symptom.** An aggregator had read its files, and waited for etcd before it bound its port. An update with a new receipt key succeeded meanwhile, and the node ran on with the old key. After the retirement it was unready.

**Cause.** `apply-update` took a closed port for a stopped node, and wrote no request for a restart. The node also looked for such a request only after it had read its config.

**Fix.** The command always writes the request, and only its wait depends on the port. A node notes the current request before it reads any file.

**Test.** `test_an_update_restarts_a_node_that_does_not_listen_yet` in `tests/system/test_host_changes.py`.

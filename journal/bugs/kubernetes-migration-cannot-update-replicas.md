# Under Kubernetes, a migration could not update the replicas

**Found by.** A model-run review of the manifests.

**How it would show.** With the new image, a replica's launcher refuses the old enclave binary and exits. The pod then has no running container in which `apply-update` could install the new binary.

**Cause.** The init container waited only for the first files, so no pod could run without its node.

**Fix.** The init container also waits while the volume has a file `hold`. The manifests' README has the steps of a migration.

**Test.** `test_a_held_pod_stays_in_its_init_container` in `tests/system/test_shipped_files.py` runs the manifest's script. The `kubectl` commands have not run on a cluster.

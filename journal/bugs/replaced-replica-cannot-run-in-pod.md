# A replaced replica could not run under the Kubernetes manifests

**Found by.** A model-run test of the shipped load balancers and manifests.

**How it showed.** The container exited, since its volume had `enclave-2-1` instead of `enclave-2`.

**Cause.** The manifest took the replica's name from the pod's, and fixed its port. A new replica has another name and port, so that it can run beside the old one.

**Fix.** The container runs the one replica on its volume, and its probe accepts any listening socket. The README of the manifests has the steps.

**Cost.** The new command and probe have run only in emulated pods.

**Test.** `test_a_replaced_replica_runs_with_the_manifests_command`.

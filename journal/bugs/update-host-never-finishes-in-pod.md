# `update-host` could never finish in a pod

**Found by.** A model-run test of the shipped load balancers and manifests.

**How it showed.** Each attempt restarted the aggregator, and failed with SIGKILL. The new receipt key stayed in the authority's directory.

**Cause.** The node is process 1 of its container, so its exit kills `apply-update`. A repetition requested another restart.

**Fix.** The request names the update and the start time of process 1. A repetition in a later container only waits for the node, and `update-host` repeats a killed command for up to 100 s. Returning before the restart would have been simpler, but a loop over the pods would then stop them all at once.

**Cost.** A command that something else kills is also repeated for that time.

**Test.** `test_an_update_restarts_the_node_of_a_pod_once`.

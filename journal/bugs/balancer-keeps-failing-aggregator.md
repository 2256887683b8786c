# An idle task made the load balancer keep devices on a failing aggregator

**Found by.** A model-run test that checked the devices' history under faults.

**How it showed.** One aggregator could not write checkpoints. An idle task kept its `/readyz` at 200, and a third of the devices got no receipt in 45 s.

**Cause.** The load balancer hashes the path and `Onesum-Route`, which a client changed only after `overloaded`.

**Fix.** The Rust client and the mobile binding also change the route when a send gets `unavailable`. Failing `/readyz` for any task's failure was rejected, because one damaged task would then remove every aggregator.

**Cost.** Such a device sends its whole body to the next aggregator. An app with an earlier client keeps its route.

**Test.** `an_aggregator_that_is_unavailable_is_left_through_a_load_balancer` in the client's `upload.rs`, and `unavailable_changes_the_route` in the mobile binding's.

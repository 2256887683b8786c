# A power loss stalled a Flower run until an operator confirmed

**Found by.** A model-run test of [the confirmations of devices](power-loss-stalls-live-fleet.md).

**Symptom.** After the replicas' hosts rebooted, the run waited without a message until `onesum confirm`.

**Cause.** A node contacts the service only while it handles a train message, and the server sent none before the result.

**Fix.** While the schedule has `needs_confirmation`, the server sends each node a message that only asks it to confirm.

**Cost.** One message to each node every 10 s during that wait.

**Test.** `test_the_server_has_idle_nodes_confirm_a_rebooted_service`. In the script that first showed it, both real nodes now confirm. It still fails, because its 1,000 other devices get no Flower message.
In a copy where 998 of them answer the server's request as a node does, the run finished without an operator.

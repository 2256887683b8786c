# An outage ended a Flower run, and lost its model

**Found by.** A model-run test of Flower.

**Symptom.** All aggregators were down for 25 s between two rounds. `UnavailableError` left `start`, and the trained model was gone.

**Cause.** Nothing repeated the server's or the node's calls after their timeouts.

**Fix.** Each call is repeated with a warning. The server waits without a limit once the service has answered, since its model is only in memory. A node that has trained waits until its message expires.

**Cost.** A wrong URL fails a run, or a train message, after five minutes instead of 15 s.

**Test.** `test_the_server_and_a_node_repeat_each_call_after_an_outage` failed before the fix. The script that first showed it [passed with longer outages](outage-discards-trained-updates.md), and was then deleted.

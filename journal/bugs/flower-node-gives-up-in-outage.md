# A Flower node of a named or reshaped task dropped out in a short outage

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** The aggregators were down when the train messages arrived. Every node raised `UnavailableError` within seconds, although it should wait for five minutes.

**Cause.** The check of the schema needs the service for such a task, and was not retried. Neither was the server's check, nor a node's confirmation after a reboot.

**Fix.** All three wait through an outage, for five minutes at most.

**Cost.** None.

**Test.** `test_the_check_of_the_schema_and_a_confirmation_wait_for_an_outage`.

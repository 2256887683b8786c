# `submit --round --task NAME` gave up after 15 s of an outage

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** With all aggregators down for 30 s, the command failed after 15 s, although its round stayed open.

**Cause.** Each request chose its own timeout. Those for the name, the chain, the specs and the schema had the short one.

**Fix.** `Client::with_outage_timeout` gives every request of a client the long one. The library and the command use such a client for all steps before a submission to a named round.

**Cost.** With `--round`, a file of the wrong shape is reported only once an aggregator answers, or after 300 s.

**Test.** `test_a_submit_to_a_named_round_outlasts_an_outage_of_its_task_s_lookup` and `a_submission_to_a_named_round_outlasts_an_outage_of_its_request_for_specs`.

# An upload outlasted its `outage_timeout`

**Found by** a model-run test of [the longer retries of an overloaded upload](honest-devices-get-no-verdict.md), which had caused it.

**How it showed.** Two stores or two replicas were killed under load. After 425 s, up to 362 of 380 uploads were still blocked.

**Cause.** A node whose window was full answered `overloaded` before it checked its readiness. The client then waited for a close that the outage prevented.

**Fix.** An unready node gives the cause of that instead of `overloaded`. The first attempt only bounded the client's retries to an hour.

**Cost.** None.

**Test.** `an_unready_node_with_a_full_window_reports_the_outage` in the aggregator's `tests/admission.rs`.

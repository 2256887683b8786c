# An audit through a cache reported an expired result as withheld commitments

**Found by.** A model-run test of the published commitments.

**Symptom.** With `retained_rounds` below 20 and a cache that held a round's sum and member list, `onesum audit` failed instead of skipping the expired round. A first fix covered `--download-url`, but not a cache that was passed as `--url`.

**Cause.** The client tested for the expiry of the whole result by downloading the member list again, which a cache serves for a year. The audit's test of an earlier round's expiry looked up a receipt, and the shipped cache does not forward that path.

**Fix.** Both tests request a model file with the digest of no model. A cache forwards that path and never has the file, and an aggregator answers `result_expired` exactly if the round has passed `retained_rounds`.
If that request, or the one for the outcome that expires the commitments, meets an outage, the audit reports the outage and no longer accuses the service. With `--wait` it then retries.

**Other option.** Believing the `result_expired` of a page would need no request. But a service could then skip one round's audit while it serves that round's sum.

**Test.** `test_an_audit_skips_expired_rounds_if_its_only_url_is_a_cache`, and in the client's tests `caches_in_place_of_the_aggregators_do_not_hide_the_expiry_of_the_result` and `an_outage_of_the_evidence_is_not_reported_as_withheld_commitments`.

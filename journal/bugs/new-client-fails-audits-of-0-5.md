# Audits failed against a service that still ran 0.5.0

**Found by.** A model-run test of the published commitments.

**Symptom.** `onesum result`, `onesum audit` and `audit_round` failed for each recent round of an unmigrated service, with an error that blamed the service. `audit_round` had no way past that, or past [lost pages](lost-batch-file-publishes-unauditable-round.md).

**Cause.** Release 0.5.0 serves no commitments, and no signed record says so before the migration.

**Fix.** The error names that release as a possible cause. `--without-commitments`, Python's `without_commitments=True` and Rust's `Client::without_commitments` run every other check, with one implementation.

**Why the default still fails.** A client cannot tell 0.5.0 from a hostile service that answers `not_found`. If it believed that reply, such a service could skip the addition, and a program written for 0.5.0 would not notice, since it does not read `are_commitments_added`. So the changelog has the step: upgrade the servers first.

**Phones.** The mobile binding's audit adds no commitments, which would be 337 MB at full size. Its manual now says so.

**Test.** `test_a_sum_without_commitments_is_verified_on_request`, and `a_client_without_commitments_audits_a_service_that_has_none` in the client's tests.

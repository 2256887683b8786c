# Audits failed against a service that still ran 0.5.0

**Found by.** A model-run test of the published commitments.

**Symptom.** `onesum result` and `onesum audit` failed for each recent round of an unmigrated service, with an error that blamed the service.

**Cause.** Release 0.5.0 serves no commitments, and no signed record says so before the migration.

**Fix.** The error names that release as a possible cause, and `--without-commitments` [checks the round without them](lost-batch-file-publishes-unauditable-round.md). In Rust and Python, `audit_round` still needs a migrated service, and `fetch_result` does not.

**Test.** `test_a_sum_without_commitments_is_verified_on_request` in `tests/system/test_commitments.py`.

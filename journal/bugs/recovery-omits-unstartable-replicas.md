# A recovery loses the last certificate if no stopped replica can start (fixed later)

**Found by.** A reading of [the fix for that loss](forced-recovery-erases-last-certificate.md), and then a model-run test on real processes.

**How it shows.** On one host, the ledger and the stores return to a copy from before round 1's outcome, and the platform secrets are absent during `recover --force`. It exits with 0, and the round then answers `round_in_gap`. On separate hosts the command refuses while the replicas are stopped.

**Cause.** `inspect_stopped_replicas` leaves out a replica that cannot be started or that exits, and warns only of the first kind. The new epoch then erases the certificate.

**Failed attempt.** The first version failed if it could not execute a replica, which [blocked other recoveries](recover-fails-on-stopped-replicas.md).

**Test.** `reproductions/recovery/recovery-omits-unstartable-replicas.py`, an expected failure.

**Later.** `recover` now fails unless each replica answers or is declared lost. The test is `test_a_recovery_keeps_the_certificate_that_only_stopped_replicas_have`.

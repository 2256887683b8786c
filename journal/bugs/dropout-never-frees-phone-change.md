# A phone that dropped out of an aborted round never sent its change again

**Found by.** A model-run test of the fix for [deterministic training](aborted-round-stalls-deterministic-fleet.md), with the Kotlin job on real processes.

**How it showed.** A job prepared its upload for round 1, got no receipt, and slept through round 2. Round 1 was aborted, but the job skipped rounds 3 and 4 for its repeated change.

**Cause.** A job checks only the rounds of its receipts, so it never had the certificate that frees the change.

**Fix.** A device fetches the outcome for each attempt that names a model and has neither noise nor a receipt.

**Cost.** One request after each dropout.

**Test.** `a_training_result_without_a_receipt_needs_the_outcome_of_its_round` in `onesum-client`.

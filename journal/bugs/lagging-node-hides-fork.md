# A device uploaded to a fork whose announcement had no outcome

**Found** by a model-run test of the replicas. A device held the outcome of round 1. A copy of the deployment had opened round 2 but not yet
decided round 1, and gave the device a receipt, in 12 of 12 runs.

## Cause

The client checked that the announcement's last outcome did not contradict its own. An absent or older one contradicts nothing.

## Fix

An aggregator whose last outcome is older than the witnessed one is behind: it gets the witness, and the client tries the next URL.

An upload can outlast a revert, so the check at its start is not enough. A device with a witnessed outcome asks for the open round again before
each resend, and before `Client::upload` sends a stored upload.

`Rollback` used to say that nothing was uploaded, which is false after a first send. It no longer says so.

## Tests

`a_later_round_without_the_witnessed_outcome_gets_the_witness_and_no_upload`, `a_stored_upload_is_not_sent_to_a_service_without_the_witnessed_outcome`,
`an_upload_is_not_resumed_at_a_service_that_was_reverted_meanwhile`, and the mobile `a_service_without_the_witnessed_outcome_gets_the_witness_and_no_upload`.

## Cost

One small request for each resend. An aggregator whose view lags by a moment costs a `POST` and a retry.

## Rejected

The check does not belong in `prepare_upload`. An app may find the round, fetch the previous result and then prepare, so the announcement is older than the witness on a healthy task.

## What remains

A request that a platform's HTTP stack postpones is not checked again, and devices of release 0.3 make none of these checks.

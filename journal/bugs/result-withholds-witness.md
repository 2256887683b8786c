# `result --device` detected a fork and told no aggregator

**Found** by a model-run test of the clients. A copy of the deployment gave round 1 a second outcome. The command failed with `Rollback`, sent no
witness, and the copy stayed ready.

## Cause

`fetch_outcome` compared the outcome with the witness after its retry loop, and only that loop sends a witness. Rust, Python and the command line share it.

## Fix

`verify_outcome_reply` checks the witness as part of the reply, for the mobile binding too. A contradiction at a download URL sends the request
to the aggregators, since a cache need not forward a `POST`.

The same check was missing for `outcome_pending`: a reverted service could say that of a witnessed round without getting the witness. It now gets it.

## Tests

`a_second_or_missing_result_sends_the_witness_to_the_aggregators`, and the mobile `a_service_without_the_witnessed_outcome_gets_the_witness_and_no_upload`.
`a_second_or_missing_result_sends_the_witness_to_the_aggregators` fails without the fix.

## Cost

`Rollback` comes after the retry timeout instead of at once, because another aggregator may have the witnessed outcome.

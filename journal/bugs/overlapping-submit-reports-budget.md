# The slower of two submissions reported the budget instead of the receipt

**Found by.** A model-run test of the clients.

**Symptom.** One run saved an update with the last of the budget. A slower run with the same update said that nothing was sent. Another, paused after it chose its round, reported a rollback of a healthy service.

**Cause.** The history was reloaded only after a list of errors.

**Fix.** It is reloaded after every error that precedes the upload. A round that another process has seen end is chosen again. With noise, the slower run looks up the new attempt's receipt, whatever its tensors, and keeps its own error unless that receipt is for them.
The first version took that attempt's round instead, and a model-run test got a false `ConflictingUpdate` from it.

**Cost.** One more read of the device file after an error.

**Test.** `the_slower_of_two_overlapping_submissions_reports_the_receipt_and_not_the_budget` in the client's `repeated_tensors.rs` failed before the fix. The script with the paused run passed after it, and that case has no test.

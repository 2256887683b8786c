# An overlapping submission called a saved update unused

A model-run test of the clients found it.

**How it showed.** One run of `submit` waited on a slow link while another saved the update. The next round had another model, and the slow run said that nothing was sent.

**Cause.** `submit` read the device's history again after only two of the errors that precede an upload.

**Fix.** It also does so after a wrong or pending model, a round that does not select the device, and an untrusted receipt key.

**Test.** `an_overlapping_submission_gets_the_receipt_although_the_next_round_has_another_model` fails without the fix.

**Cost.** One more read of the device file after such an error.

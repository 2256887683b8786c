# A renewal replaced a valid credential with one of a retired key

**Found by.** A model-run test of the apps.

**Symptom.** One of two enrolment servers had missed `delegate-enrolment` and its `--retire`. Every `enroll-device` succeeded, and about half of the devices could then no longer upload.

**Cause.** The client checked only that the credential was for its own key.

**Fix.** A credential whose issuer is in an earlier link of the device's chain, but not in the last, is an invalid reply. The client asks its other URLs, and keeps the old credential if none has a better one.

**What remains.** A device that has not seen the retirement cannot tell. `enroll_device` has no aggregator's URL from which to fetch the chain, and an enrolment server reads no ledger. Its first refused check-in or upload gives the device the chain, so its next enrolment succeeds elsewhere. A model-run test of the fix found that a refused reservation fetched no chain; it now does, and `check_in` fails like `submit`.

**Test.** `test_a_renewal_does_not_install_a_credential_of_a_retired_key`, `test_a_refused_check_in_shows_a_device_that_its_issuer_is_retired`, and `a_reservation_with_an_invalid_credential_fetches_the_chain` in the mobile binding. `test_a_new_device_gets_a_usable_credential_or_an_error` is an expected failure.

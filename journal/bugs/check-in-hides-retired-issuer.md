# A device that only checked in never learned that its issuer was retired

**Found by.** A model-run test of the fix for [an outdated enrolment server](stale-enrolment-server-replaces-credential.md).

**Symptom.** `check_in` raised a plain refusal, and each further enrolment installed a credential of the retired key again.

**Cause.** A schedule names no link, and a reservation's `invalid_credential` fetched no chain.

**Fix.** Every client then fetches the chain. If that lacks the issuer, `check_in` fails like `submit`, in Python with `CredentialError`.

**Test.** `test_a_refused_check_in_shows_a_device_that_its_issuer_is_retired`, and `a_reservation_with_an_invalid_credential_fetches_the_chain` in the mobile binding.

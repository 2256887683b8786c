# A device that checked in never learned that its issuer was retired

**Found by.** A model-run test of [the fix for an outdated enrolment server](stale-enrolment-server-replaces-credential.md), on real processes.

**Symptom.** A new device had a credential of a retired key. `check_in` raised a plain `RefusedError`, which the manual's device retries without end, and each further enrolment installed such a credential again.

**Cause.** Only an upload's `invalid_credential` fetched the chain, and a device that checks in is refused at its reservation first.

**Fix.** A reservation's `invalid_credential` fetches the chain too, so `check_in` fails like `submit`, and the next enrolment rejects that server's reply.

**Test.** `test_a_refused_check_in_shows_a_device_that_its_issuer_is_retired`, and `a_reservation_with_an_invalid_credential_fetches_the_chain` in the mobile binding.

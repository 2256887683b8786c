# Enrolment accepted a retired authority and a revoked certificate

**Found by.** A model-run test of keys and upgrades.

**How it showed.** A device that had the policy sent the backend's token to a server with an ended certificate.

**Cause.** `enroll_device` built its transport from the trust file alone.

**Fix.** It loads the device's latest chain, and applies that policy.

**Cost.** None. A device that has never fetched a policy still has only its trust file.

**Test.** `test_an_enrolment_sends_no_token_to_an_ended_certificate`.

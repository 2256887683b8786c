# A second TLS rotation locked out Kotlin phones on the JVM

**Found by.** A model-run test of keys and upgrades.

**How it showed.** Every handshake failed with `PKIX path validation failed`, for a phone with the first trust file and for one with the first rotation's policy.

**Cause.** The sibling cross certificates have one name, so the JDK took them for a path, and validated them in the order sent.

**Fix.** The chain is [one path](../cross-certificates.md), which suffices for earlier apps during five rotations. `RevocationChecker` also tries each of the oldest roots' certificates at its end.

**Cost.** The JDK refuses a chain of over ten certificates, as it did before. Android and iOS were not run.

**Test.** `a_new_phone_with_the_first_trust_file_follows_seven_rotations`.

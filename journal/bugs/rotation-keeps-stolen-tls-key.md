# A whole TLS rotation could keep the stolen key

**Found by.** A model-run test of keys and upgrades.

**How it showed.** After an earlier rotation without `--retire`, both steps succeeded, and a certificate of the stolen key still opened a replica.

**Cause.** The first step took a bundle with two authorities for its own repetition.

**Fix.** The first step always installs a new key, and `--retire` revokes every earlier authority. An authority that no trust file or token can depend on gets [no cross certificate](../cross-certificates.md).

**Cost.** A repetition of the first step gives every node new certificates again.

**Test.** `test_a_rotation_ends_the_key_of_the_one_before`.

# A second TLS rotation cut off both load balancers

**Found by.** A model-run test of the shipped load balancers and manifests.

**How it showed.** In step 1 of a second or third rotation, HAProxy marked every aggregator down, and nginx answered 502.

**Cause.** Servers sent one cross certificate from each earlier root, all for one key. OpenSSL takes the first, and tries no other. nginx also accepts only one intermediate by default, which the new test showed.

**Fix.** Each root certifies its successor, so the chain is [one path](../cross-certificates.md). The nginx files set `proxy_ssl_verify_depth`. `convert_cross_certificates` reissues the certificates of a deployment that has siblings.

**Cost.** OpenSSL can lag five rotations behind. A converted deployment needs new certificates for its balancers, and new join tokens.

**Test.** `test_every_verifier_follows_five_rotations` and `sibling_cross_certificates_become_one_path`.

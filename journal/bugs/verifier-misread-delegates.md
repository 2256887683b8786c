# The independent verifier could not read a policy with a delegate

**Found by.** A fault campaign that gave every bundle of a running deployment to the verifier. After the first change of the policy, each failed with "the epoch chain is truncated".

**Cause.** A `Delegate` has six limits, and the verifier skipped five. Every real policy has the delegate that `init` writes, but no test vector has one, and the verifier's live round had no policy.
So it refused all bundles after a rotation of the receipt key or the TLS authority, a revoked node or a new delegate. It accepted nothing wrong.

**Fix.** It skips six.

**Test.** The live round of `verifier/tests` now adds a delegate before its bundle is fetched.

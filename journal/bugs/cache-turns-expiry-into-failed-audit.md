# An audit through a cache reported an expired result as withheld commitments

**Found by.** A model-run test of the published commitments.

**Symptom.** With `retained_rounds` below 20 and a cache that held a round's sum and member list, `onesum audit --download-url` failed instead of skipping the expired round.

**Cause.** The client tested for the expiry of the whole result by downloading the member list again, which the cache serves for a year.

**Fix.** That request goes to the aggregators. A cache that is passed as `--url` still hides the expiry, and needs `--without-commitments`.

**Test.** `a_cached_member_list_does_not_hide_the_expiry_of_the_result` in the client's tests.

# With a cache as `--url`, a lost round's outcome still stopped an audit

**Found by.** A model-run test of [the first fix](cached-lost-outcome-fails-audit.md), on real processes.

**Symptom.** The auditor's only URL was the shipped cache, which had the outcome of a lost round but not its member list. `audit` and `result` exited with 1, and never reached the new epoch.

**Cause.** The client asked its aggregators' URLs for the outcome to confirm the gap, and the cache served the certificate again.

**Fix.** The client believes a file's `round_in_gap` if [every URL](one-false-gap-skips-audit-of-epoch.md) gives it, and the verified chain has that gap. A client without a device then reports the round as aborted, which is a known issue.

**Test.** `caches_in_place_of_the_aggregators_give_only_a_verified_gap` in the client's tests.

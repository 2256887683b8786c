# One aggregator's false gap made an audit skip published rounds

**Found by.** A model-run test of [the fix for a cache as `--url`](cache-as-url-stops-audit-at-lost-round.md), which caused it. No release had the bug.

**Symptom.** A later backup had restored the rounds of a recovery's gap. One aggregator answered `round_in_gap` for a member list, and the honest one `overloaded`. In 2 of 6 audits, the command skipped the rest of the gap and exited with 0.

**Cause.** The client took the code of the first URL, in its random order, for that of all.

**Fix.** Every URL must give `round_in_gap`. The trainer had its own copy of the rule, and now uses the client's.

**Test.** `one_url_s_gap_for_a_file_does_not_outweigh_another_url_s_outage` in the client's tests.

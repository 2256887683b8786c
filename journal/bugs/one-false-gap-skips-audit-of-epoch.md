# One aggregator's false gap made an audit skip restored rounds

**Found by.** A model-run test of the fix for [a cached outcome of a lost round](cached-lost-outcome-fails-audit.md), on b394880d. No release had the bug.

**Symptom.** A backup had restored rounds inside a gap. One URL answered `round_in_gap` for a member list, and the other was overloaded. `onesum audit` skipped the rest of the gap, and succeeded.

**Cause.** The client and the trainer tested the code of the first URL's failure.

**Fix.** While the outcome is served, every URL must give that code. The trainer uses the client's rule.

**Test.** `one_url_s_gap_for_a_file_does_not_outweigh_another_url_s_outage`.

# One slow store stopped the expiry of results on the others

**Found by.** A model-run test with a link of 200 kB/s to one store.

**Symptom.** With `retained_rounds = 8`, a healthy store grew to 37 rounds.

**Cause.** One step deleted and then repaired, and the repair waited for each write to the slow store.

**Fix.** The deletion is a step of its own. That is safe only since a repair [skips expired results](read-only-store-revives-expired-results.md), which it now checks before each copy.

**Test.** `results_expire_while_a_repair_runs`. The finder's script failed before and passes now.

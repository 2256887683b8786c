# A replica that lost its disk on its own host needed all three peers

**Found by.** A model-run test of the replicas.

**Symptom.** With one other replica down, it never voted again, so intake and results stopped.

**Cause.** Peers recognized a voter's host only from its first restart on, and a replacement that had never restarted had none.

**Fix.** An admitted replacement claims its first restart at once. This came with [the rule for two replacements](two-replacements-release-twice.md), which needed it.

**Test.** `replacement_that_loses_its_disk_on_its_own_host_needs_two_peers`.
The test fails without the fix.

**Cost.** A replacement takes one more exchange.

# One slow store directory put every aggregator in a restart loop

**Found by.** A model-run test of [the fix for a hung mount](hung-store-directory-blocks-start.md), which caused it.

**Cause.** A directory that took over 5 s got no rule. The node exited as soon as it answered at all, and the next start excluded it again.

**Fix.** A directory without a rule is watched only after five consecutive probes have each answered within 1 s.

**Cost.** Such a store stays unused while it is slow.

**Test.** `reproductions/recovery/slow-mount-restarts-aggregators.py`.

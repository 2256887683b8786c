# The changelog's reshape for adaptive clipping multiplied the noise

**Found by.** A model-run test of the upgrade from 0.5.0, on real processes.

**How it showed.** A task had noise, adaptive clipping and a `clip_norm` of 20 where its clips permit 1. After the documented reshape, the norm of its mean rose from 0.10 to 1.86.

**Cause.** The old schema applied a twentieth of the stated norm, so that had adapted to 18. A lineage carries its norm across a reshape, and the new schema applies all of it.

**Fix.** The upgrade step now starts a new lineage from the latest model, whose norm begins at the new schema's. That loses the optimizer's moments.

**Not built.** Scaling the norm at the reshape. The old trainer records that step, so this release would have to replay it differently from its writer. A lineage that is continued across such a reshape therefore still has the jump, which decays by 10% with each sum.

**Test.** None; the new step has not been run.

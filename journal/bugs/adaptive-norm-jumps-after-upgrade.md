# The changelog's reshape for adaptive clipping multiplied the noise

**Found by.** A model-run test of the upgrade from 0.5.0, on real processes.

**How it showed.** A task had noise, adaptive clipping and a `clip_norm` of 20 where its clips permit 1. After the documented reshape, the norm of its mean rose from 0.10 to 1.86.

**Cause.** The old schema applied a twentieth of the stated norm, so that had adapted to 18. A lineage carries its norm across a reshape, and the new schema applies all of it.

**Fix.** A reshape [converts the clip norm](../../spec/lineage.md#reshapes), so that devices apply the same norm as before. The steps that 0.5.0 wrote replay as before.
If those steps have already completed the reshape, the norm after the last of them falls to the converted one, unless a mean has since raised it, which shows that the jump has decayed.
The upgrade step now keeps the lineage and its moments. An earlier fix only changed that step, to start a new lineage, and so left the jump to anyone who missed it.

Each row is one run with 1,000 devices and noise. The servers began as 0.5.0, and the first trainer was the package of 0.5.0. Each run ended with a restart without the checkpoint, and with `verify-model`.

| The trainer is updated | Norm of the mean before | In rounds whose model the old trainer published | In the new trainer's first round |
|---|--:|--:|--:|
| As the changelog says, before the reshape | 0.104 | None | 0.096 |
| Once the old one has recorded the reshape | 0.103 | 1.83 | 0.085 |
| Once the old one has completed it | 0.104 | 1.67 in the second | 0.086 |

A round's model cannot be replaced, so the third column has no fix but the order of the upgrade.

**Cost.** The upgrade closes eight rounds. A lineage with such a reshape is replayed in full, because a checkpoint of 0.5.0 lacks the converted norm, until this release has recorded a step.

**Test.** `a_lineage_of_version_2_continues_with_the_applied_norm_at_any_step_of_its_reshape`, on a lineage that 0.5.0 wrote, and `the_sum_that_completes_the_reshape_keeps_the_applied_norm` in `onesum-training`.

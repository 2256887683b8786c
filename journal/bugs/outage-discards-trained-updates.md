# An outage made waiting devices discard their updates

**Found by.** A model-run test of the training loop.

**Symptom.** All aggregators were down for 30 s. `wait_for_upload_time` raised on all 1,100 trained devices, and their round aborted with no members.

**Cause.** Only an upload and a wait for an outcome had `outage_timeout`. Every other request gave up after 15 s, also where that lost an update.

**Fix.** `Client::retry_during_outage` repeats a request while its failure may pass. The wait for the upload time, a `submit` with a named round or an earlier attempt, every
later poll of one without, and `check-in --wait` use it. Giving those requests the longer timeout instead would have delayed `Rollback`, and the turn from a dead cache to the aggregators, by five minutes.
The sample also survives a failed check-in and a failed publication.

**Cost.** With an unreachable URL, a `submit` with a named round fails after five minutes instead of 15 s. An error that no retry cures still ends it at once.

**Test.** The first four tests of the client's `outages.rs` failed before the fix. The script that first showed it passed with 1,100 devices, and was then deleted. `check-in --wait` has no test of its own.

## The samples through real outages

Each ran once on real processes, through two outages of 120 s by `SIGKILL`. The first two were loaded from their pages. This is too long for CI.

| Sample | Outages | Result |
|---|---|---|
| `training.md`, with 1,000 devices and 60 s rounds | All aggregators, while the devices waited, 20 more checked in and the trainer published; then two replicas, with 208 members in the round | No error, 1,000 members, and the mean 0.25 |
| The trainer of `python.md`, for two rounds | All aggregators in round 1 and two replicas in round 2, each after 500 of 1,000 uploads | No error, and the model 0.75 |
| `OnesumStrategy` and `OnesumMod` as in `flower.md`, on a SuperLink with two SuperNodes and 998 devices of weight 0 | All aggregators, after the assignment of round 1 and again between the rounds | The model 0.75 |
| The same | Two replicas, at the same times | The model 0.75 |

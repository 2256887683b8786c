# One aborted round stalled a fleet with deterministic training

**Found by.** A model-run test of the fix of [zero updates](zero-updates-expose-new-device.md).

**How it showed.** Without noise, round 1 had 999 members and was aborted. 1,200 devices with deterministic training then checked in for each round, and rounds 2 to 6 had 201, 0, 0, 0 and 0 members.

**Cause.** An update stayed in its round even if that round was aborted. No sum changes the model, so each device repeated its change and stayed out.

**Fix.** Once a device has the certificate that its round released no set, the update [may join another round](../../spec/device.md#uploads-that-no-sum-holds). At most one sum then holds it, as before.
`submit` fetches that outcome only when it would refuse the update for a later round that the caller names. A call that names no round may be a rerun, and still gets `UpdateReused`. A phone's job has the outcome from its check of that round, or [fetches it after a dropout](dropout-never-frees-phone-change.md).

This was [rejected earlier](../budget-refunds.md#whether-the-update-is-freed-too), since a false abort after a revert of the replicas' memory would put an update into two sums. But an aggregator gains nothing that it lacked:
it can accept any upload and answer 413, and the same certificate already frees that update. With reverted replicas it can also get two sums of the first round itself.

| Other option | Obstacle |
|---|---|
| Free it only for the same model digest | This was the first fix. Flower's digest covers the number of its round, so its nodes still stayed out. |
| Send zero again | It restores the leak |
| The trainer changes the model's digest | The change is still the same, and is recognized by its tensors |
| The trainer perturbs the model | Two sums of nearly equal changes reveal a device that is in only one, and no certificate guards that |
| Free every update after an abort | A rerun of `submit` would join another round, and each device would fetch one more outcome for each round |

**Still open:** after an abort that follows a release, or a gap, the aggregator may hold a sum with the change, and the model stays the same. The device can then send the change again, which puts it into two sums; send something else, which counts towards the floor and hides nothing; or stay out.
Only the last keeps the update private, so no fix exists for that case.

**Cost.** One request for an outcome, of at most 15 s, before the refusal of a repeated change. No stored format changes.

**Test.** `test_a_repeated_change_joins_the_round_after_an_abort_and_no_round_after_its_sum`, and in `onesum-client` `tensors_of_an_aborted_round_join_one_more_named_round` and the tests after it.
`test_the_manual_s_device_sends_no_zero_update_in_place_of_a_repeated_one` relied on an aborted first round, and now has a published one.
`deterministic_training_joins_the_round_after_a_lost_sum` is expected to fail.

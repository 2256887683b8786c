# One aborted round stalls a fleet with deterministic training (open)

**Found by.** A model-run test of the fix of [zero updates](zero-updates-expose-new-device.md).

**How it showed.** Without noise, round 1 had 999 members and was aborted. 1,200 devices with deterministic training then checked in for each round, and rounds 2 to 6 had 201, 0, 0, 0 and 0 members.

**Cause.** An update stays in its round even if that round is aborted. No sum changes the model, so each device repeats its change and stays out. Before, its zero update filled the floor, which exposed the other members.

**Fix.** None yet. The guides now say that training must be random. These options were considered, and none was built:

| Option | Obstacle |
|---|---|
| Send zero again | It restores the leak |
| The trainer changes the model's digest | The change is still the same, and is recognized by its tensors |
| Free the update after a certified abort that released no set | [Rejected earlier](../budget-refunds.md#whether-the-update-is-freed-too): after a revert of the replicas' memory, a wrongly freed update can be read exactly. It also changes what a repeated `submit` returns, and costs each device one outcome request for each round. |

No fix keeps both promises. A device whose training repeats its change can do only three things in the next round:

1. Send the change again. That breaks the rule that [an update belongs to one round](../../spec/device.md#an-update-belongs-to-one-round), which today holds even if the replicas certify a false abort.
2. Send something else. Such a member counts towards the floor and hides nothing.
3. Stay out, which is this stall. It costs time, and gives no wrong answer and no leak.

A trainer could instead perturb the model after an abort, so that the change differs in its last bits. That is the first case without its guard: the trainer gives one model to several rounds, and two sums of nearly equal changes reveal a device that is in only one.

**Cost.** None.

**Test.** `test_a_device_joins_the_round_after_an_abort` is expected to fail.

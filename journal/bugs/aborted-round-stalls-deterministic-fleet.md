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

The last would end the stall. It needs a decision on that risk, and its own security tests.

**Cost.** None.

**Test.** `test_a_device_joins_the_round_after_an_abort` is expected to fail.

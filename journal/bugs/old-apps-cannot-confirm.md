# Apps of 0.3.0 cannot confirm a reboot

**Found** by a model-run test of power losses. 600 devices of release 0.3.0 uploaded before the loss and 600 after it, and the round had no result until `onesum confirm`. It is open.

**Cause.** Such an app signs nothing but an upload, a member cannot upload twice, and the next round awaits this one's result.

| Idea | Flaw |
|---|---|
| Counting the members from before the reboot | A reverted snapshot has them too |
| Counting their check-ins | They are anonymous, so one poller would confirm a revert |
| Opening the next round with the same model | Only the trainer can sign that |

**Test.** `a_fleet_that_sends_no_confirmation_ends_the_wait`, as an expected failure.

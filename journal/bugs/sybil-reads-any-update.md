# An aggregator with 999 credentials reads any one update (open)

**Found by.** A model's reading of the threat model.

**How it shows.** 999 enrolled devices send zeros, and one honest device is the round's other member. The published sum is its update.

**Why no fix is possible.** The service must publish the exact sum of any 1,000 enrolled and selected members. The 999 can send updates that are drawn as honest ones are, and subtract them afterwards.
Every message of that round is then distributed as in an honest round, so a rule that refuses the first refuses the second. This holds for every protocol whose result is an exact sum.

| Option | Why it is no fix |
|---|---|
| Prove that an update is not zero | The 999 subtract whatever they sent |
| Require a share of the selected devices | The aggregator makes honest devices look like dropouts, and the service must tolerate 40% of those. It is a higher floor, which `--min-member-count` already sets |
| Let the replicas sample the members among the uploads | A receipt promises inclusion, and the aggregator chooses which uploads they see |
| Noise that the members add | The 999 add none, or subtract it. Only the victim's own share remains |

The floor, the selection rate and enrolment set [how many credentials](../../spec/security.md) the attack takes.

**Test.** The expected failure `test_a_sum_reveals_no_single_update` in `tests/system/test_known_issues.py`.

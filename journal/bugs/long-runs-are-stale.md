# The long runs predate the code that they vouch for (open)

**Found by.** A reading of the documents against the history.

**Symptom.** The 200,000 seeds, the fault campaign and the soak ran before the current ledger and commit code. The model checks that take minutes never run in CI.

| Run | State |
|---|---|
| `scenarios/full-size.toml`, once, at 94abcc7 | Both sums were exact, with all 33,923 receipts. But the shared host fell behind: the generator lagged by 30 s at the median, and 26,467 phones were too late. Server CPU was 75 ms per update, with downloads. The cause was not examined; the scenario's uploads have [grown](default-task-wraps-sum.md) to 19.44 MB. |
| The six ignored model checks, at 93512da | Five pass. `two_replacements_are_tolerated_without_the_reduction` passed within one ballot (36.7 million states), and had no verdict for two ballots after two hours. |
| Seeds 200000..201000, at c51531b | One fails: 200757 waits 3.8 s for a receipt, the [known issue](slow-replicas-delay-receipts.md). |
| 20,000 new seeds, `faults-cluster.toml` and `faults-soak.toml` | Not run. |

The soak and some thousands of new seeds have since run on [the code of 0.6.0](../release-checks-0-6.md). The larger model checks and the mutations have not.

**Test.** None: this is missing evidence, not a behaviour.

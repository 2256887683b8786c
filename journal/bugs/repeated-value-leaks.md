# Two exact sums reveal a value that devices repeat (open)

**Found by.** A model's reading of the threat model.

**How it shows.** Each device sends the same first value in two rounds, as it would an example count. One device is absent from the second round. The difference of the two sums is its value.

**Why no fix is possible.** The attack reads only the two sums and the two member lists. The service promises all four exactly, so every correct implementation publishes them.
A fix would have to refuse an input or a member set, and [the earlier analysis](values-leak-across-rounds.md#a-repeated-weight-or-tensor) rejects each such rule. A second search found two more.

| Option | Why it is no fix |
|---|---|
| Select disjoint cohorts, so that no two rounds share most members | 3 million devices fill only 75 such rounds of 40,000. After that, the sums again form a linear system in the constants, and an aggregator chooses its rows |
| Publish the mean without the total weight | It hides only the weight, not a repeated metric or tensor. The aggregator unmasks the sum, and every device must be able to check it |

A device already refuses to repeat a whole update or its tensors. A schema with noise bounds the rest, at the cost of exactness.

**Test.** The expected failure `test_two_sums_reveal_no_value_of_one_device` in `tests/system/test_known_issues.py`.

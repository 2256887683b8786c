# An aggregator chooses among selection seeds (open)

**Found by.** A model's review of the [decision log's design](../decision-log.md). In release 0.4.0 the replicas shared one secret, so seeds had no bias, but one replica could read every update.

**How it shows.** A seed hashes the signatures of any quorum. An aggregator has 4 or 15 quorums to choose from, and a hostile replica can make any number of signatures.

The table has the credentials with which an attacker gets 999 selected ones with probability one half, at a rate of 13,334 ppm. It is computed from the binomial distribution.

| Seeds for each round | In one round | In one of 480 |
|---|--:|--:|
| 1 | 74,900 | 68,100 |
| 4 | 72,600 | 67,200 |
| 15 | 71,000 | 66,500 |
| 2^33, with a hostile replica | 60,800 | 59,100 |

**Attempt.** Each seed hashed the previous one instead of the shares. That change of two lines made the expected failure pass. But every seed is public, so any device could then compute all future cohorts.
Someone who can attack chosen phones would need 999 instead of 75,000, and would have unlimited time instead of seven rounds. That is worse than the bias, so the change was undone.

| Other option | Why it was not built |
|---|---|
| Derive all seeds from one key in the log's state | Devices could not predict them, but every aggregator and backup could. It also changes the signed state |
| Wait for every replica's share | One replica could stop the log, and any fallback is a second seed to choose |
| Name the quorum in the release, before the shares exist | The same, once a replica of that quorum fails |
| Unique shares, from a VRF under the voting keys | It ends only the last row, and changes every outcome command |
| Hash the round's result | Replicas cannot check it, and an aborted round has none |
| Shares from the replicas' pairwise Diffie-Hellman keys | Any three of four hold all pairs, but four of six do not. A hostile replica could lie about a pair whose other holder is down |
| A threshold PRF, with a key that any two replicas can use | This would work. It needs a distributed key generation in the log, again after each roster change and recovery, and new formats for states and commands |

A seed that is both unique and unpredictable, while a replica may be down, needs a secret that the replicas share. So the last option is the only complete one.

**Test.** The expected failure `every_quorum_of_shares_gives_the_same_selection_seed`.

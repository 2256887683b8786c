# One decision procedure

## Problem

[The first design](enclave-quorum.md) gave each replica one binding vote per decision. Four tests on in-process replicas failed with it:

| Steps | Result |
|---|---|
| Three replicas get three different aborts | No outcome can be certified again |
| Three replicas certify an outcome that is withheld, and are wiped in turn | A second outcome is certified |
| Three replicas are cloned during intake while the old processes run | Two sets' keys are released |
| One replica's status claims a vote that it never cast | The client certifies the claimed outcome |

## Ballots

| Option | Result |
|---|---|
| Paxos with three signed promises per ballot | Needs a promise phase, and a proof that carries three locks. Not built |
| Locks, as in Tendermint: a replica votes only for its latest lock's value | Chosen. Each rule is local, and ballot 0 needs no preparation |
| A replica accepts its own ballot plus one | A hostile aggregator raises one replica by n, and an honest one then needs n synced requests. Rejected on paper |
| A ballot number is a certificate, endorsed on sight of the previous one | Chosen. It needs no state, and a replica joins any ballot in one step |
| One lock per round, which an outcome extends | An aggregator that is still at the release would preempt one at the outcome. Rejected on paper |
| A lock per subject, with "no release" as a value | Chosen. "Too few members" follows a decision, so no rule spans two subjects |

Ballots make it harmless to adopt a peer's single vote at catch-up, which the first design had to avoid: it binds for one ballot.

## Incarnations

The plan was to give outcomes the hold tokens and the confirmation round of releases, and to add incarnations. Incarnations made both
unnecessary. If every acknowledgement lists the incarnations that its signer knows, a peer either acknowledged before a new start
registered, and the start inherits that, or afterwards, and the acknowledgements are inconsistent. This covers votes too, so a ballot has
one lock however many disks are lost.

**The first guess was that registering at two peers fences an old process. It does not.** 0' registers at 1 and 2, and 1' at the old 0 and at 3.
The quorums {0', 1, 2} and {0, 1', 3} never exchange a message, and each looks like one recovery with one replica down.

| Option | Result |
|---|---|
| Every start needs all three peers | A restart with one replica down stops the task |
| Every empty start needs all three | So does a lost disk with one replica down, which an existing service test publishes through |
| An empty start needs all three only on another host | Chosen. On the same host, the lock on the platform secret shows that the old process has ended |
| A superseded process claims again | Three old processes and one stale aggregator would displace their successors. Rejected on paper |
| Equal claims are ordered by their nonces | A withheld claim of a dead process could fence a live one. The first claim stays instead |

Two cases remain, by the same argument. Two block-level clones have the state and the host's identity. And if two replicas are replaced at
once, neither old process hears of it, so a third that later loses its disk can recover from those two. Refusing that order would end the
task when two hosts die together.

## The model check

Besides agreement, every state is checked for progress: an honest aggregator must certify an outcome with each choice of one replica down.
Two values compete, in one ballot or in two. The reduced model sends each intact replica only one of them, and checks locks instead of decisions.

| Faults | States: one ballot / two | Reduced | Result |
|---|---|---|---|
| One wipe | 11,781 / 57,429 | | correct |
| One clone | 28,188 / 170,623 | | correct |
| Two wipes | 1,120,640 / 5,961,750 | 107,257 / 375,086 | correct; conflicting locks without incarnations |
| Two replacements beside their old processes | 5,098,735 / 43,459,510 | 250,706 / 863,993 | correct; conflicting locks without incarnations |
| A replacement, then a wipe | | 246,791 / 877,412 | correct |
| Two rollbacks in turn | | 25,084 / 92,877 | correct; a conflicting lock if they overlap |
| Two clones | | | a conflicting lock |

The largest took 8 minutes, so only the reduced ones run by default. The first negative control for two wipes found nothing: in one ballot,
adopted votes and locks stop a second decision even without incarnations. It takes a later ballot.

## Cost

A release still takes four round trips and two syncs. An outcome takes three round trips and two syncs instead of one of each.
`cargo bench -p onesum-launcher --all-features --bench entries -- 1000 1000` ran five times for each version, alternately, on 32 shared AMD EPYC
cores at a load average of 40 to 60. Medians and ranges of 20 rounds:

| | Before | After |
|---|---|---|
| Release and key | 22 ms (9 to 33) | 19 ms (9 to 40) |
| Outcome | 8 ms (3 to 16) | 17 ms (7 to 35) |
| Both | 31 ms (12 to 41) | 36 ms (17 to 65) |

The first column omits the status round and the ledger write that used to precede the outcome's vote, and are gone.

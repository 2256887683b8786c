# The time from last byte to receipt

## Problem

Without a fault, the p99 was 2.3 s on [separate machines](separate-machines.md), against a target of 1.5 s.
The per-node metrics of those runs show what it consists of:

| Node | Mean commit, s | Mean receipt, s |
|---|---|---|
| With spare bandwidth | 0.25 to 0.35 | 0.5 to 0.6 |
| Saturated | 0.8 to 1.3 | 1.3 to 2.0 |
| Any, with one store of three lost | 0.9 to 1.3 | 1.4 to 2.0 |

A receipt takes half a cycle, one commit, and about 20 ms more. So the tail is the saturated node, which
[admission](admission.md) addresses, and void batches, which add a commit. That page also describes the test network.

## Void batches

One device that two nodes commit at once voids the later batch.

| Option | Why not, or why |
|---|---|
| Accept the batch without the duplicate | Its checkpoint includes the duplicate's body |
| A ledger key per device | A write per upload, and 40,000 keys to delete before the result is served |
| Publish the devices of open uploads | Every node would read hundreds of ids per node on every poll |
| **Claim a batch's devices before storing it** | One small write and one read per commit |

Claims start after a round's first void batch, so a fleet without duplicates pays nothing. A claim also lists the
previous batch, which a reader's log may still lack.

| Void batches on the test network | Without claims | With claims |
|---|---|---|
| No fault | 6, 13 | 1, 1 |
| Two rounds with downloads | 26 | 3 |
| Slow stores | 20 | 1, 1 |

With 0.1 s commits the p99 did not change: 0.65 s against 0.64 s. With slow stores it went from 2.15 s to between
1.5 and 2.1 s in four runs, which also had admission.

## The deadline moved by half a second

Healthy rounds receipted only 99.83% and 99.87% of on-time phones, and reported a result under 0.5 s after the deadline,
although the close alone takes 0.6 s. Between writing a tick and reading it back, the leader answered with the previous
tick's remaining time. The simulator takes the last announced deadline, so it counted late phones as on time, and
understated the delay to the result by up to 0.5 s. After the fix the same round had 100% and 0.86 s.
One later round with slow stores still reported 0.47 s, probably from a follower with an old record.

## Not kept

| Idea | Result |
|---|---|
| Delay a commit that would still run at the deadline | With slow stores, 99.62% and 99.76% on time, against 99.27% and 99.95% without |
| Overlap one commit's append with the next one's checkpoint | Not built. A healthy commit is shorter than the interval, and a slow one is short of bandwidth. |
| A shorter interval | Not tried. It adds load on the stores, which already take half their bandwidth at twelve aggregators. |
| Two data fragments and one of parity | Not built. It sends 1.5 sums instead of 2, but surviving a lost store then needs all three writes. |

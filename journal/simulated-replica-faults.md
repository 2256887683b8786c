# Making the simulation test the replicas

## Problem

An outside check made nine mutations of the replicas and the watermarks. Seeds 0..2000 passed with seven of them applied at once, and
the simulation could see none of ten faults that real processes showed. Every fault ended, a store took no time, a restore took a second,
all proposers agreed, and five rounds in six aborted before a release. Any `storage_lost` abort was excused if a rollback covered its round.

## What the new faults found in 0.2.0

Seeds 0..500 of the first version, before any fix: 48 failed. Seeds shift with every change to the code.

| Fault | Seeds | Violation |
|---|---|---|
| Both holders of a watermark are lost with the storage | 29, 39, 78, 459 | The published list omits a receipted entry |
| The same loss, followed by a partition | 69, 309 | A lookup denies a receipt |
| The same loss | 139, 286, 407 | No outcome within the timeout; we did not trace these further |
| One aggregator runs on a copy of the ledger | 15, 49, 72 and others | Denied receipts; `outcome_pending` for a final round; ten rounds affected in seed 49 |
| One replica is lost, and the operator tries to move another | 43, 254, 272 and others | The original never votes again |

That version still excused 50 lost assignments, and had no revocations. Its short restores found nothing: a node must miss both a write and its
rollback, which random faults rarely arrange. The profile `unseen_restore` now does. For these three, patches put the defect back into the fixed code.

## Choices

**Check each acknowledgement, not only the result.** A second release needs several replicas to forget at once, and a proposer that exploits it.

| Option | Verdict |
|---|---|
| An aggregator on a forked ledger | Built. But the fix keeps it unready, so it no longer proposes anything, except while a copy replaces the original |
| A hostile proposer that completes its decisions | It may abort any round, so every abort would need an excuse. Not built |
| A rival that only asks for votes, and rules for each replica's votes | Chosen. It cannot abort a round, and the first wrong vote fails the seed |

The rules bind only a replica that was in a quorum, since one that voted alone may forget. With them, seeds 0..250 caught each of the four mutations
of votes, locks and fencing. The seal has such a rule too, because a lost receipt would also need a restore that evades every probe.

**Leave full rounds pending in the prefix.** A round of 1,000 members costs about 1.5 CPU-seconds, and the floor cannot be lowered. The prefix now
closes up to two such rounds and holds back their release, so that 50 seeds share the cost. The round after the faults still aborts with a few members.

| | Rounds published | CPU-seconds per seed, on a loaded host |
|---|---|---|
| Before | 16% | 0.66 |
| Usually one pending round, and one round fewer at the end | 52% | 1.06 |
| With all profiles, and more often two | 47% | 1.43 |

So just under half of the rounds publish, which misses the aim of most. CI runs 1,200 seeds instead of 2,000, at about 30% more CPU time.

**Measure a loss instead of assuming it.** A restore compares each round's members, close and checkpoints with what it restores. Only a difference permits an abort.

**Give an ended epoch a checker of its own.** After a revert a second outcome is legitimate until a witness arrives, so most checks would need an
excuse. The ordinary checker starts again with the new epoch, where it needs none.

## What it found in the fixed code

| Rate | Defect | Fix |
|---|---|---|
| 1 in 1,800 | A late outcome reached a restored ledger in which its round was open. Every node then wrote that round's model in a loop, and no round closed | The write requires the latest schedule |
| 1 in 24 of `unseen_restore` | A duplicate upload brought the one lost entry back through another node. The watermarks matched, but the log named a checkpoint that the lost batch had superseded, so the round waited for `onesum abort` | The finalizer aborts if the stores hold a later checkpoint of that process |

For the second we also considered a digest of the log in each watermark, which changes the sealed state, and letting a node that sees the ledger go back
permit the abort, which fails if that node crashes too.

## Wrong guesses

- The checker required a certificate to be served with the same three votes for ever. Seed 31 wiped the ledger and all stores, and the replicas held
  the same outcome with another three. Nothing can know the lost bytes, so after a rollback of the ledger the check compares the outcome alone.
- A device's witness need not be delivered: another's may have halted the task first, and a halted service presents no round to refute.
- `contested_decision` missed the loss of votes at a restart, because a replica gets them back from any peer that kept running. It now restarts all four more often.
- `late-batch-ignores-model.patch` is no longer caught by seeds 0..1200. A lost model is now written back from the replicas, which is probably why. A named test catches it.
- `restore-halts-task.patch` is no longer caught by the `storage_loss` seeds in 0..1200. Its halts probably came from deleted checkpoints, which the finalizer now aborts by itself. A named test catches it.

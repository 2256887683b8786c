# Epochs, recovery and the devices' witness

## Problem

Outside checks of d969c7a, with real processes and default options, found that ordinary copies did one of two things.

| What the operator did | What happened |
|---|---|
| Moved a one-host directory to a larger disk, or deployed the output of `init` again | All replicas were empty. 1,000 receipts got neither a result nor an abort, and no command led out. |
| Reverted a disk snapshot | Round 1 was published again without one late member. The difference of the sums was its update. |
| Started a copy from before the first start | The same, under the same round keys, because `init` had dealt the ratchet. |

## Where the epoch is named

A device must tell a recovered deployment from old replicas that still run, so each descriptor has to name its epoch.

| Option | Verdict |
|---|---|
| One task digest for ever, and a signed note that declares the gap | Every verifier would have stayed as it was. But old replicas that reach the new first round sign statements that look the same. Rejected. |
| A new `epoch` field in `Descriptor` | It changes the descriptor, the release, the outcome and every container of them, so every phone of 0.2.0 would stop at the upgrade. Rejected. |
| Each epoch is a `Task`, whose digest is the epoch's | Chosen. The migration from version 1 already gave rounds to different tasks, and this makes that a chain. No existing message changes. |

An `Epoch` carries the whole policy, although a recovery copies it, and its authorization is an enum with one case. Both are for
epochs that the replicas decide and that change the policy.

The first ratchet of a new deployment is not a link of the chain. If it were, a device could pin its commitment, but no receipt or
bundle of any deployment would verify with the trust file alone. The pin would add little: two starts of one image share no key, a
device's history names the descriptor, and the first device that has seen anything of the first start halts the second.

I did not resolve a context for each round and pass it through the aggregator. A recovery drops every open round, so an aggregator
exits and starts again in the new epoch, as it does after a restore of the ledger. An epoch without a gap will need that context.

## What a witness does

The review proposed to pass a returned certificate to the replicas, and to go on after it. That heals without an operator, but only up to
what that one device saw. The round after it may have had receipts or an outcome too, and would be published again without them. Nobody can
know, so the epoch halts, and a recovery signs no outcome at all.

The price: whoever runs a copy of a deployment for a trial, and lets a real device see it, can halt the original once.

## How long the gap is

The first plan was the last known round plus the lookahead of 8. But the last known round is that of the backup. Restoring
yesterday's copy would have used the numbers of 480 published rounds again.

| Option | Verdict |
|---|---|
| Ask the operator | A safety rule in the operator's care. Rejected. |
| Estimate from the wall clock | It needs a creation time that older deployments lack, and `onesum close` outruns it. Rejected. |
| Skip at least 500,000 rounds, to the next million | Chosen. It needs no knowledge, and covers 2.8 years of 180 s rounds. |

That broke an assumption that I had missed: retention counted round numbers, so a recovery would have deleted every result at once.
Retention, the status and the scrubber now count with `Task::count_back`, and readers skip a gap in one step.

Two recoveries from one backup begin at the same round, with different digests. A device that saw the first refuses the second and
returns its chain, which halts it. The next recovery takes a higher count than both.

## Restores after a recovery

Recoveries and restores had each been tested alone. Combining them with real processes found these faults.

| Sequence | Result | Now |
|---|---|---|
| Recover while one aggregator has a wrong ledger | It followed the replicas into the epoch, wrote the first ledger mark, and took the task, on the first try | Only `recover` and `restore` move a ledger to an epoch |
| Recover, then `backup --prune` or `restore` | The gap counted toward the retention, so every earlier result was deleted or skipped | They use `Task::count_back` too |
| Recover, lose the ledger, `restore` with the aggregators stopped | The replicas refused it | It first moves the ledger to their epoch |
| Recover an old copy, `restore`, `backup` | `backup` asked for a restore forever | `restore` raises the count of revoke commands |
| Lose a revocation, and `recover` instead of `restore` | The new epoch erased the mark that showed the loss | `recover` refuses while an aggregator reports that |
| Restore the ledger of a forked epoch | Its last outcome blocked every announcement, also after another recovery | The start of an epoch drops an outcome that its chain lacks |

For the first, I also considered a recovery that raises the ledger's generation. The wrong ledger would then lose to the right one, but only once
an aggregator of that one runs, and could give receipts until then. The chosen rule costs one command after a rare restore of etcd.

## What remains

A reverted snapshot publishes its open round again if no device that saw a later outcome returns before the deadline.

# What an idle task costs

## Problem

An idle task cost 15 to 22 ms of CPU a second. With 50 tasks on four aggregators, a profile of the idle aggregators had about 40% in Ed25519 and 8% in hashing links.
When each small task's devices go to few aggregators, most tasks are idle on most nodes.

## Changes

| Cause | Change | Why it is safe |
|---|---|---|
| Each probe verified each replica's ledger mark four times, and each replica's copy of a watermark | A task remembers its last seven verified marks. Equal watermarks are verified once. | Only the validity of those exact bytes is cached. The signer is compared with the current keys at each use. |
| Every check of readiness hashed the last link, and every probe copied the chain four times | A task computes its link's digest and its rank once. | A task is immutable. |
| Each read of the ledger's position, and each commit of another task, woke about twenty waits of every task | Both update the view and wake nobody, except the three waits that depend on the time of a read. | The other predicates read only what a commit of the task changes. |
| Only rounds without members renewed their clocks at the node's common tick | So does any renewal that records only the passed time. | The period stays 0.5 s. A write that changes a deadline, and each write in a round's last second, still starts at once. |

No interval of a check has changed, so each rollback and each lost checkpoint is noticed as soon as before.

# Policies

**Problem.** A new receipt key locked out every device without a new trust file, and a stolen aggregator's certificate ended the task. [The specification](../spec/protocol.md#policy) has the result.

## How a policy reaches devices

| Option | Cost |
|---|---|
| A document and an endpoint of its own | Another fetch, store and rollback rule in three clients, in the bundle and in the second verifier |
| A link for each change | A permit on every replica's host, and about 1 kB more in every chain and state for good |
| **The chain document carries the latest policy** | 219 bytes with one key. The witness, the ledger and a bundle already hold that document |

The open round names the policy's version, so a device fetches the chain only after a change. An older policy is no error: the device keeps the later one, since an aggregator may lag.
A policy is ordered by its link before its version, or removed owners could outrank the current ones. `rotate-owner-keys` therefore signs the policy again.

**A retired key keeps its earlier rounds.** Dropping it would void honest receipts. So a thief can still forge a receipt for a round before the retirement.

Each retired key lists every task, so with 50 tasks eight keys fill half of the policy. The oldest then lost their lists, and their receipts stopped verifying, also in retained rounds after a day with several thefts.
Dropping only expired rounds does not bound the size, since paused and ended tasks keep theirs, and refusing a retirement would keep a stolen key in force.
Release 0.5.0 let an empty list stand for the next one. No honest receipt failed, but the thief of such an old key [could forge receipts](bugs/old-receipt-key-forges.md) up to that later retirement.

## The retirement table

Apps of release 0.5.0 decode the policy strictly, and refuse one above 32 KiB. An app that cannot take the latest policy cannot upload.

| Option | Verdict |
|---|---|
| A new encoding, with live tasks by creation index | Every such app stops at the first retirement |
| The old encoding while it is exact, and then the new one | They stop at the seventh retirement with 64 tasks, where they used to continue |
| A second policy for new clients | The log's signed state would change, and each chain would have two forms |
| A link for each retirement, whose boundaries give the rounds | A boundary is up to eight rounds before the open one, and the chain holds about 130 such links |
| **The table inside the old encoding, as the list of a key that nobody holds** | Chosen. It costs 2 bytes in 40, and earlier clients ignore it |

With 64 live tasks, a retired key takes about 450 bytes instead of 2,597, and ended tasks take none. Variable-length integers would take about 310, for a decoder in each implementation.

My wrong guess was that a creation index names one task. A recovery from an old state uses indexes again, and "an unlisted earlier task had ended" would then give a stolen key every round of a new task.
So a row also has its `recovery_count`, and covers no round of a later range.

A revocation is signed before the command reaches the ledger, so it cannot ask which tasks have ended. The old lists therefore give an ended task the last round of the range, which marks it as removable.

No bounded document holds every retirement. A full policy could extend its oldest key, or drop it. It drops it, so that no stolen key ever returns, and that takes 60 retirements.

The client of release 0.5.0 was run against 25 tasks and 21 retirements, which gave a chain of 20.9 kB. It uploaded after each, and then verified all 20 receipts, including those of an ended task.

## Revocation

A launcher or store verifies a chain from its own anchor, and keeps the union of all revocations. The command sends the signed policy before it asks the log or the ledger, which the thief can obstruct.
The check is not in the TLS handshake, which a resumed session skips: each connection verifies its chain again after each revocation.

[Certificates in service](certificates.md) covers etcd, server certificates and the TLS authority.

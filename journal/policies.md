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
An empty list now stands for the next one. No honest receipt fails. The cost is that the thief of such an old key can forge receipts up to that later retirement.

## Revocation

A launcher or store verifies a chain from its own anchor, and keeps the union of all revocations. The command sends the signed policy before it asks the log or the ledger, which the thief can obstruct.
The check is not in the TLS handshake, which a resumed session skips: each connection verifies its chain again after each revocation.

[Certificates in service](certificates.md) covers etcd, server certificates and the TLS authority.

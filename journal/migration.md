# Migrating a deployment to protocol version 2

A migrated trust file fixes `first_round`, and every device pins it. If it is too low, version 1 receipts and outcomes of
later rounds stop verifying. So the command must learn the last version 1 round from a stopped deployment.

## Where the round comes from

| Source | Result |
|---|---|
| An option that the operator types | Rejected: a typing error breaks receipts, and nothing would catch it before the trust file is distributed |
| The replicas' sealed state | Rejected: it has the last outcome, and up to 8 later rounds may have receipts. On separate hosts it is out of reach. |
| The ledger | Chosen. On one host the command starts the etcd members itself. For separate hosts it issues itself a client certificate, and the operator runs etcd. |

An empty ledger is either unused or lost. The first design refused both, which would have stranded a deployment that had
enrolled devices but never run. The sealed states tell the two apart: the command accepts an empty ledger only if no replica has
an outcome, and refuses a ledger whose open round already has one. A ledger that was lost before the first outcome, after round 2 had opened, still passes for an unused one.

## Crash safety

A staged trust file, or a record of the completed steps, would fix `first_round` at the first attempt. That is wrong if the old
release runs again before the second. So only the keys persist, each created if absent, and every attempt reads the ledger. The
deployment's trust file is replaced last.

The existing writer renamed a file and flushed the file system afterwards, and wrote the deployment's trust file before the
hosts'. A power loss could leave that file empty, or committed ahead of theirs. It now flushes each file before its rename, also for key
rotation and enclave upgrades.

## The old measurement

We expected to keep it for the announcements in the ledger. Aggregators fetch an announcement again when its measurement is
not listed, and neither results nor sealing keys depend on one, so the migrated trust file lists only the new binary.

# Certificates in service

**Problem.** The TLS authority could not be rotated. Only an aggregator's client certificate could be revoked, and etcd refused it only after a manual restart of each member. Each new aggregator needed the authority's key.
[The docs](../docs/certificates.md) have the result.

## What a revocation names

The first design named the BLAKE3 digest of a certificate. An ECDSA signature `(r, s)` is also valid as `(r, n - s)`, so a thief could give its certificate another digest. A serial number is inside the signed part, and is also what etcd's revocation list needs.

## How a device learns of a new authority

| Option | Cost |
|---|---|
| Fetch the policy without verifying TLS | The URL has the URL key, so it needs another endpoint, and an unverified connection in three HTTP stacks |
| Keep the old server certificates until every device has the policy | A device that was offline is locked out |
| **Every earlier root certifies the new one** | One more certificate in each handshake for each rotation, and the earlier keys are kept. No client needs a change to stay connected |

Each earlier root signs the new one directly. A chain of them would reach webpki's limit of six intermediates. All roots have one name, so a cross certificate is self-issued, and the path length 0 of a root from 0.4.0 does not count it.
Go does count it, so etcd takes the new root from the policy before any node presents it. The same cross certificates let a host change its files in one step instead of three.

## etcd

etcd reads its revocation list and its own certificate at each handshake, but its authorities once, and it never checks an open connection again (`client/pkg/transport/listener_tls.go`).
Current releases parse the list only as DER, so the PEM list of the first design would have refused every client there.

| Option | Why not |
|---|---|
| A user for each node | It covers neither a retired authority, whose holder picks any name, nor the peer port |
| A proxy in front of each member | Another hop for each commit |
| Close the sockets with `pidfd_getfd` | It needs the right to trace, and reloads no authority |
| **A parent process that restarts etcd** | Chosen. Members restart 2 s apart, and a leader first hands over its role |

The parent has no port. It watches a key outside the ledger's prefix, and verifies each chain from its own anchor. With one member down, each restart of another pauses the ledger, so `replace-host` revokes last.
etcd does not check the list for a peer that it calls, so a thief who keeps a member's address still gets Raft messages.

An aggregator learns the revocations from the ledger. It first kept them only in memory, so after a start it [accepted a revoked etcd member](bugs/restart-forgets-revocations.md) at a configured address.

## Joining

| Option | Why not |
|---|---|
| The token is an issuer's key | A node could renew for ever, under any name |
| A join server as a new role | Another node to deploy, for secrets that every aggregator has |
| An online root in the policy | Each token would restart etcd, and the root could certify an enrolment server's name |
| **An intermediate for each token, whose key the permanent aggregators have** | Chosen. A token needs no policy change, its name constraints bound its addresses, and its revocation ends its nodes |

A node's serial number derives from its name, so one entry of the policy covers every renewal.

## Commands for each job

A step is one command on one host. The limit is five, and one for each host that the job touches. The counts are for the nine hosts of `deploy/hosts.toml`, with a supervisor that starts a new host's nodes.

| Job | Before | Now | Limit |
|---|---|---|---|
| Deploy | 34 for ten hosts | `init`, 9 updates, `format`, `pin-genesis`: 12 | 14 |
| Add an aggregator; remove it | 6; 3 | With a token 1; 1. Otherwise 2; 3 | 6 |
| Move a replica | 16 | `move-host`, stop, 4 updates, start: 7 | 9 |
| Revoke an aggregator | Impossible | `revoke-node`, 2 updates, `--retire`: 4 | 7 |
| Rotate the receipt key | 24 | 3 commands, 3 updates: 6 | 8 |
| Rotate the TLS authority | Impossible | 2 commands, 9 updates, `issue-certificate`, and a copy and a reload at the balancer: 14 | 15 |
| Rotate the owner keys; the enrolment key | Impossible | 1 command, 4 permits: 5; twice that: 10 | 9 |
| Rotate a platform key | Impossible | `replace-replica`, 4 permits, 4 updates, erase the old one: 10 | 14 |
| Rebuild a zone | 12 to 14 | `replace-host`, 1 update, `repair`, 2 copies of a replica's backup: 5 | 8 |
| Restore at new addresses | Over 80 | Unpack the hosts' backups, `move-host`, 9 updates, `recover --backup`, 6 permits: 18 | 14 |
| Upgrade the enclave | About 60 | 3 commands, 6 updates, 8 permits: 17 | 11 |

Three jobs exceed the limit, each by its permits. A permit is the consent of a replica's own administrator, so no command of the owners gives it.

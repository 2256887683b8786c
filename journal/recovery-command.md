# `onesum recover` on the cluster map

## Problem

Release 0.4.0 left the key generation to the aggregators, and needed a permit and a scope in the ledger to keep a copy from doing the same. It also
went on when a stopped replica failed to start. If only the replicas held the last certificate, that round then fell into the gap.

## Decisions

**Every replica answers, or is declared lost.** On one host the command starts every stopped replica, and keeps it running through the generation.
A failed start is an error with the end of the replica's log. So a stopped deployment now gets the same comparison of its ledger as a running one, and a
ledger that lost a revocation is refused before the recovery instead of after it.

A replica that root starts runs as its directory's owner, with the trust file's group. Without that group it could not read the trust file under deploy/systemd,
which went unnoticed while a failed start was ignored.

**Each run signs a new epoch.** On separate hosts, the operator must carry a permit to each replica between the signature and the generation.

| Option | Verdict |
|---|---|
| Exit after signing, and resume that epoch in a second run | The second run must know that the epoch has had no ratchet. After a restore of the authority and the ledger, with lost replicas, nothing shows that. The epoch would get two ratchets, and its rounds two sums. |
| **Wait for the permits in the same run** | Chosen. An interrupted run costs one of the 64 epochs, and a new permit. |

**Only the stores inside the directory are relabelled,** after resolving links. A copy of a deployment has the same addresses as the original, so an address does not
show whose store it is. The first design relabelled every relative address, but a copied link still leads to the original's disk. The second resolved links, but a bind mount of the
original's volume passed, and a restore test relabelled the live stores. So a store must also be on the mount of the directory or of the SQLite ledger. A store's own disk looks
the same as such a bind mount, and costs one command. For the other stores the command prints `onesum set-store`.

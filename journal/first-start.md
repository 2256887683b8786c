# Who formats the storage of a new deployment

## Problem

With labelled volumes, no server initializes storage. Something must still do it once, and users of `onesum up`, `LocalCluster` and `simulate`
should type nothing new. etcd and the store servers do not run during `init`. A start on emptied disks must never count as a first start: a missing
mount would become a new, empty cluster.

## Options

| Option | Verdict |
|---|---|
| `up` formats whenever the ledger is empty | The inference that the cluster map removes. |
| `up` formats while the storage plan exists, and deletes the plan | `restore` finds the stores through the plan, and a total loss needs it again. |
| `up` formats while a replica still has its permit | The replicas are on other hosts. |
| Always a separate `onesum format` | One mechanism, but every tutorial and script gains a step that must wait for etcd. |
| The first start formats for both backends | One mechanism, and the output of `init` holds no live data. But whoever starts `onesum aggregator` directly on the local backend gains a step. |
| **A marker file beside the first aggregator; `init` applies it at once for the local backend** | Chosen. Both backends run the same function, and only the time differs. |

The marker is deleted after the format, so a crash repeats the format, which is idempotent. Only one aggregator has the marker. With one beside each,
a host that first starts months later could format disks that were emptied meanwhile.

The cost: the local ledger is now part of the output of `init`, and copying that output over a running deployment overwrites the ledger. `init --defer-format`
gives the earlier behaviour, and is also the way to start on a bucket.

## What the map does not say

**Directories for the confinement.** Landlock needs its paths before the first thread starts, and the stores are now in the map. Reading the map first was the
first guess. But an aggregator can write the map, so a compromised one could name the directory of a replica's secrets and restart. The node's own file therefore
lists the directories: `storage_root`, its links and mount points, and `store_directories`.

**Per-node addresses.** The fault simulator puts a proxy on each link, and the map has one address for each store. One proxy for each store would have to
find the caller of every connection in `/proc`. A union of all proxies in the map would serve only etcd. `[routes]` in the node's file serves both, and also a node behind NAT.
The label is checked on every request, so a wrong route to a store fails.

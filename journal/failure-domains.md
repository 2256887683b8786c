# Declaring zones, and saying what a layout survives

## Problem

An operator's trial on ten hosts in three zones lost a round of 2,129 members with one zone's disks, and intake with the zone that had two replicas.
No command had said that either could happen.

## Decisions

**Zones are declared for all hosts or for none.** The default zone of a host is its name. Beside declared zones that default is unsafe: a store added without `--zone`
counts as a zone of its own, although it is in one of the others, and both copies of a checkpoint can again be in one real zone. So the addition is refused.

**The verdict counts every role.** A verdict on the stores alone calls three zones safe, although one of them has two of the four replicas.

| Source of the layout for `status` | Verdict |
|---|---|
| A list of all nodes in each aggregator's config | Stale after each `add-aggregator` or `remove-aggregator`, and then wrong. |
| Every node in the cluster map | Adding an aggregator would need the ledger and three replicas, and today needs neither. |
| **The stores from the aggregator, and the rest from `--deployment DIR`** | Chosen. Without the option, the output says that it counts only the stores. |

The first guess was that the loss of a host is never worse than what its role's count suggests. It can be: with stores in zones a, a and b, the loss of the host in b
stops every checkpoint. Hosts are therefore assessed with the same placement rule as zones.

## Replicas of two tasks

`init --from` checks the new nodes against the earlier task. That alone lets a later `add-aggregator` of either task use the other's replica machine, so each task records
the other's machines. A path to the other deployment would stay current, but the check would vanish when that directory moves. The record is a copy, in a file that an earlier release does not read.
A task that is derived from the second learns of the first, but the first does not learn of it.

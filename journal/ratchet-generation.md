# Generating the ratchet in the replicas

`onesum init` wrote the first link into four sealed states. A copy of its output, deployed a second time, reopened round 1 with the
same key, and the difference of two published sums was one device's update. Recovery needs a fresh ratchet too. So the replicas must
agree on a secret through untrusted aggregators, with crashes and without a clock.

| Option | Result |
|---|---|
| Shares in memory; each replica hashes the four and is done | One replica finishes, another restarts, and the rest hash a different set. Two aggregators can split the replicas two against two. |
| Durable shares, and nothing else | Crashes are safe. But two second processes give {0, 1, 2} one ratchet and {0', 1', 3} another, and both certify. |
| Numbered attempts with promises | Competing aggregators can cancel each other for ever, and a lost disk with a delayed message still blocks it. |
| Durable shares, then a candidate that is never replaced, activated when all hold it | Chosen. Two ratchets need two states of every participant. |

A replica with a candidate has erased its share, so it sends the candidate instead, and a peer without one adopts it. That lets a
generation finish after a lost disk. It also lets one faulty replica choose the ratchet during the generation. That replica could leak the
ratchet anyway, and one bad random source is still harmless. An empty replica that catches up later still needs two equal links.

What remains: if a disk is lost during the generation, and a share from before the loss is delivered late, two candidates can exist.
Neither is activated, and `onesum recover` starts again. Replacing candidates would repair that, but brings back the second row's fault.

The first design encrypted shares to the attested transfer key alone, and derived them from the boot secret. Both last as long as the
process, so reading its memory weeks later would have given the first link from recorded traffic. Attesting a new key needs the platform
secret, which the launcher reads only at its start. So a secret is split in two, and one part goes to a key that is erased on activation.

Requests named no epoch. A replica that had missed a recovery would have answered `InvalidTag` for an honest upload, and acknowledged
a watermark that it erased on entering the epoch. Checking those two requests alone left `RoundFinished` from the wrong epoch. So every
call carries the task digest, and the refusal carries the replica's chain, which is the only way that chains travel.

An aggregator that restarted logged old exports of the ratchet again. Keeping the counts in the ledger would have added a record and a
writer. The launcher sees each export exactly once, so it logs them, and an aggregator logs only a rise that it has watched.

The exhaustive test visits 1,568 states with two restarts, 11,645 with two lost disks, and 46,936 with a second process and a lost disk.
It finds a second ratchet once every participant has lost its disk, which only the ledger can then prevent.

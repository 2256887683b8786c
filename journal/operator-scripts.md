# Operators' actions in the deterministic simulation

## Problem

The simulation had three fixed stores. It never added, removed or moved one, so every faulty sequence of those commands was found by hand:
51 bug reports have "store" in their name. The cluster map replaces that code, and needs generated sequences from its first day.

## Options

| Option | For | Against |
|---|---|---|
| Edit the map directly, as a fault | Small | Tests the aggregators only. Most earlier bugs were in the commands. |
| A model of the commands, checked with Stateright | Exhaustive | A second implementation, without the aggregators' timing |
| **The real commands, over the simulated network** | They meet the same crashes, pauses and full disks as the nodes, and can be killed at any await | The commands may use only Tokio's clock |
| Concurrent, unrelated actions | More interleavings | Two lost disks at once may lose data legitimately, so nothing could be asserted. One operator acts in turn, and repairs after each action as the manual says. A second one only replaces the map. |

Three details decide whether a seed can find a loss at all.

- **Most rounds of a seed are under the floor,** and abort without reading a checkpoint. Only the first rounds have 1,000 members, and they finish within seconds,
  while a script takes up to a minute. So 70% of the scripts delay every release until they end, and then restart all aggregators, which forget any sum in memory.
- **A zone is lost directly after a receipt,** before maintenance can add a copy. The zone is one that the map claims to survive, so the claim is tested too.
- **The operator acts on messages.** It formats a disk only once an aggregator's status names that store and the command. A missing message is a timeout.

Adding a profile shifts every later draw, which would have replaced the 1,200 seeds that find the existing mutations. The new profiles and the six-store
deployments therefore begin at seed 1200, and CI runs 400 more seeds.

## What it found

- **A revoked device got a receipt after a restore,** in 40 of the first 2,400 seeds. The first `activate` could only accept lost revoke commands, and `revoke` refused
  a ledger that was not active. Between the two commands, running aggregators took the device's upload. Release 0.4.0 had no such window.
  `activate --revoke FILE` now writes the revocations first.

## 20,000 new seeds

Seeds 300000..320000 ran once, on the code of c295c16c, at 1.65 CPU-seconds each. They had 21,255 actions, 5,289 killed commands and 2,841 zones that were lost directly
after a receipt. Of their 73,318 rounds, 35,625 published the exact sum. No seed lost a receipt or a result, or had a wrong or second sum. **Four failed.**

| Seeds | Cause | Outcome |
|---|---|---|
| 306124, 310873 | The test. A repeated total loss has three planned delays of up to 96 s, within a step of 280 s. | That step's limit now covers them. A first correction raised the limit of every disaster, and a second reader found it less strict. |
| 306882, 315036 | An admitted upload waited 3.21 s and 3.18 s in an overload, against 3 s. That is 2 of 253 `overload` seeds; release 0.4.0 had 2 of 292. | **Open,** as the known issue about saturated replicas |

Two more such seeds were traced. In 201092, a close left a window of 16 uploads, and other nodes then cut this node to 4 uploads a second. `abandon_upload` does not halve
the rate as `remove_upload` does, which is an untried lead. In 206783 the aggregator's own processor was the slow one, so the issue is not confined to the replicas.
Answering `overloaded` to an admitted upload would pass the check without shortening any device's wait, so it was not built.

## Wrong guesses

- The first operator looked for the log's wording of `set-store` in the status, which has a shorter one without the address. Every script with a wrong disk timed out.
- The first scripts kept the releases delayed across a loss of the ledger. A round that had lost its checkpoints then could not be aborted,
  and `repair` correctly never reported success. The delay now ends with that loss.

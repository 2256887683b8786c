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

## Wrong guesses

- The first operator looked for the log's wording of `set-store` in the status, which has a shorter one without the address. Every script with a wrong disk timed out.
- The first scripts kept the releases delayed across a loss of the ledger. A round that had lost its checkpoints then could not be aborted,
  and `repair` correctly never reported success. The delay now ends with that loss.

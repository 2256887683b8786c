# Placement by zone

## Problem

Release 0.4.0 wrote a checkpoint to the first two stores in rendezvous order, and counted successes. With six stores in three zones, 193 of
1,000 checkpoints had both copies in one zone (1 in 5 is expected). So growing from three stores to six made a zone's loss take receipts.

## Options

| Option | Result |
|---|---|
| Order the stores so that zones alternate, and still count successes | A hedged or replaced write goes to the third store, which with two zones shares the first one's zone. |
| Hash to two zones, and then to a store in each | Each zone gets the same load, so the store of a small zone is overloaded: 67% of the checkpoints with zones of 2, 2 and 1 stores. |
| **Keep the order, and wait until the successes meet a requirement** | Chosen. That store gets 47%, and the others 38%. |

The shares are computed; a test checks those of the chosen option on 2,000 checkpoints. The other options were not built.

A `Requirement` is a count of stores and a count of zones. One function says how many stores are still missing, and the next store to ask is
the first that lowers that number. The initial writes, the replacement of a failed one, the hedge, the copy check, repair, and writes to the
archive all use it, so they cannot disagree. Where each store is its own zone, the placement is that of 0.4.0.

| Stores per zone | Share of the checkpoints on each store |
|---|---|
| 2, 2, 2 or 3, 3 | 33% |
| 2, 2, 1 | 38%, and 47% for the single store |
| 3, 1 | 33%, and 100% for the single store, which no placement can avoid |

## Decisions

- **With two zones, the loss of one stops writes.** Falling back to two copies in one zone would keep receipts flowing, but they would
  not have the promised durability. `init` and `status` report this.
- **Repair still makes a second copy in one zone** while no other zone answers, and then reports the failure. Without that, a zone's
  outage would leave checkpoints that already have receipts on one disk.
- **The only store of an archive suffices alone,** as in 0.4.0. Its loss ends the task anyway, and adding a second store must not add a way to stop.
- **The recorded holders are two that meet the requirement,** not the first two that answered. After a hedge those can share a zone.

## Tests

Three property tests draw 500 layouts each, with 3 to 9 stores in 1 to 4 zones, of which some fail or hang. They require that a write succeeds
exactly if the working stores can meet the requirement, and that repair spreads copies which were placed without zones. A fourth fails each zone
of 100 layouts in turn, and compares the stores' behaviour with `assess_zone_losses`. All four fail if the requirement has one zone.

## A change of the stores during a commit

A checkpoint is written before its batch is appended, and a command can change the stores in between. The check after the append asked for one copy, so a receipt
could rest on one store once the other holder was formatted. A late append of a dead node could also name a checkpoint that only a removed store had, which lost the round.

| Option | Result |
|---|---|
| Check for two zones after the append | It costs a second request in each commit, and a dead node checks nothing |
| **Make the append conditional on the map's version** | It costs one comparison in the transaction. The node writes the checkpoint again only after a change of the stores |

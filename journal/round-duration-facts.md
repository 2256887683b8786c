# Each cause of a round's duration has its own field

## Problem

The trainer's plan, an operator's close and the wait after a reboot all wrote `duration_ms`. A plan erased 17 s that a close had added. A loss doubled what the wait had added, up to 160 s for a round of 2 s. Until the leader copied a plan, a round of 3 s announced 180 s.

## Options

| Option | Result |
|---|---|
| The assignment writes the clock too | It would conflict with the leader's renewals, and does nothing for the close or the wait |
| Apply the plan when a head is decoded | The lease compares clock records, and would take that change for a renewal |
| Record the wait as an `Extension` | That also resets the quota of reservations |
| **`inherited_ms`, `wait_deadline_ms` and `max_loss_deadline_ms`, and a deadline that applies the plan itself** | Chosen |

The leader still copies the plan, because a restore can lose it. Both use `RoundTimerRecord::apply_plan`.

The record grows by 17 to 25 bytes. Its reader converts version 4, whose `duration_ms` keeps what a close or a wait had added.

## Reservations

Holding every window whose first half fits would let one device move the deadline without limit, since each hold raises the deadline that the next is compared with. Refusing every window that ends after the deadline would refuse honest devices for the age of their check-in. So the 2 s of tolerance count from the deadline without holds.

# The model digest in the bindings

## Problem

A Flower server could send every node but one a learning rate of 0, and read that node's update from the sum. Protocol
version 2 admits one model digest per round, which helps only if each client hashes everything that steers its training.

## What the Flower mod hashes

| Option | Result |
|---|---|
| The named tensors, as other clients do | Leaves the config. It also ignores order, and `to_numpy_ndarrays` reads arrays by position, so a server could permute equal-shaped layers. |
| Every record, in order and with types | Leaves `context.run_config`, which the server side also supplies, and where apps often keep the learning rate. |
| That, with the message type, group and run config | Chosen. |

A Flower strategy has no `Context`, so at first the run config seemed to need a new required argument. Flower's runtimes compute it
from the installed app and the run's overrides, and `get_fused_config(grid.run)` repeats that. Node ids differ by design and
cannot be bound; the guide lists what is left.

## The trainer key

A required argument would break every server app. The key's path belongs to the `Client` instead: an argument, then
`ONESUM_TRAINER_KEY`, then the directory of the trust file. Simulations and single-host apps need no change, and others need one
variable. Only `assign_model` reads the file, so a pickled client carries no secret.

## The mobile directory

It was named by the task's digest, which a migration changes, so a new trust file would have hidden every receipt. Renaming
it would break the body paths that a background transfer holds. It is now named by the digest of round 1's task, as are request ids.

## A damaged body

After `wrong_digest` the client sent the same file up to 36 times, 500 MB at full size. Storing a second digest would cost every
upload one more pass. The entry's digest already covers the body through its header, so the client checks that before every
resend, and the first send costs nothing more. The upload stays pending, because an earlier request may still get its receipt.

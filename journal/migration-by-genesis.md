# Migration by a genesis

**Problem.** Up to 12a38e3d, a migration kept the open round with its receipts. This release cannot read those uploads, and their seeds are sealed to a key that all replicas share.

| Option | Cost |
|---|---|
| Keep the format 2 validator, the shared ratchet and their decision procedure for the last rounds | Two of each in the measured binary, for one round of each deployment |
| Always skip to a new range of rounds | Every upgrade voids receipts, and leaves a gap for auditors |
| **Refuse unfinished rounds, and continue with the next round** | The operator closes one round by hand. A gap remains as an explicit option |

The owners sign a genesis that names the last outcome and the next round. Each replica signs it only if its old state has not used that round.

## Choices

- **A gap ends at a multiple of a million,** as in earlier recoveries, and stays in the range of `recovery_count` 0. Count 1 remains for a genesis that fails halfway.
- **The signed genesis is saved before any node's file changes, and is then final.** A ledger that is restored from before the upgrade gets the same genesis, and no replica a second permit.
- **The command also compares the ledger with the replicas' sealed states,** where they are on its host. The replicas would refuse the genesis anyway, but only after the old release can no longer run.
- **The open round's clock starts again.** That deleted the decoders of two clock formats and three schedule formats.

## Wrong guesses

- The ledger mark's retention setting seemed to be replaced by the cluster map. But with a ledger and config files from before a raise, the map has the old value, and results expire that 0.4.0 kept.
  The first start now raises the map to the mark's value.
- A deployment without receipts seemed easy to derive from the fixtures of 0.2.0 and 0.3.0, by deleting records. Their replicas hold watermarks, so the command rightly refuses that. Those releases finished the rounds instead.

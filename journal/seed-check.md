# The seed check, the column weights and the validator

## Problem

[The first full-size rounds](full-size-format-3.md) cost the replicas 44 ms for each update, and the target leaves them about 12. With AVX2, each of three signers took 7.6 ms to expand a proof's
challenges and check its seeds. The aggregator computes the same column weights.

## Decision

The link shares of a batch are checked at once, the column weights come from one table, and the validator folds the `gamma_i` instead of the blocks.

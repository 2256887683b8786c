# A restore of the ledger made the largest `retained_rounds` lapse

**Found by** a model-run test of the core. Aggregators retained 2 and 10 rounds, and a restore after 30 rounds got rounds 23 to 30 deleted.

It has the cause, the fix and the tests of [the same find in the operator's tools](restored-retention-lapses-at-once.md).

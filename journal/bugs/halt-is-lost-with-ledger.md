# A ledger restore removed a halt

**Found by** a model-run test of the service.

**How it showed.** A device halted a deployment that had started from a copy. After a restore of an earlier ledger snapshot, every node was
ready, and round 1 got a second sum.

**Cause.** Only the ledger held the halt.

**Fix.** The ledger mark carries one certificate of the halt's witness. A device gets its reply, and `restore` its error, only after three
replicas hold that mark. A ledger that lacks the halt gets it back, whatever its generation. Two neighbouring mistakes went with it: one
failing replica ended the repair of the others' marks, and a replica that lost its state between its own acknowledgement and the third still
counted.

**Test.** `a_halt_survives_a_restore_of_the_ledger` in the aggregator's `tests/halts.rs`.
The test fails without the fix.

**Cost.** The ledger summary has version 2; version 1 is still read, and a later one stops the node instead of counting as absent.
Persisting a mark takes two more status calls per replica.

**Rejected and failed attempts.** The whole witness does not fit in a mark, since its chain can have 48 KiB. The chain mattered only for its
`recovery_count`, so a recovery now takes at least the number of its block of a million rounds, which no earlier epoch can have reached.

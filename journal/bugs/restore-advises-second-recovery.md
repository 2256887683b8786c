# `restore` after `recover` advised another `recover`

**Found by.** A model's reading of the code.

**How it showed.** With the aggregators stopped, the second `restore` of the documented sequence failed, and said to run `onesum recover`.

**Cause.** On one host an aggregator relays the generation of the new keys. Until then the replicas have no state, and every lack of a quorum had one message.

**Fix.** If a replica awaits the generation, the message says to start an aggregator. That costs nothing.

**Test.** `ledger_copies::a_restore_after_a_recovery_asks_for_an_aggregator`. It fails without the fix.

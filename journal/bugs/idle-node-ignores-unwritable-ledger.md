# An idle node stayed ready while the ledger took no write

**Found by.** A model-run test of the failure table.

**How it showed.** With a locked or full ledger, `/readyz` gave 200 until the node had taken an upload and failed to commit it.

**Cause.** Readiness rested on a read, which is easier than the work that it vouches for.

**Fix.** The leader writes the round's clock twice a second, and every other node tries once that stops. A node is now unready if its write has failed, and nobody has replaced that record 4 s after it first tried.
It goes on trying, since only a write ends that state.

**Limit.** A follower that alone cannot write still learns that from its first batch. A write that hangs counts only at its timeout, after 5 to 10 s.

**Test.** `idle_nodes_are_unready_while_the_ledger_takes_no_write`.

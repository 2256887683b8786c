# Seed 1190: each abort of an unreadable round waited for one node's second turn

**Found by.** The deterministic simulation, after other changes had shifted its timing.

**How it showed.** Three closed rounds had lost their seeds, and the operator had asked for their aborts. Each took 17 s, so the next round's result missed the limit of 45 s.

**Cause.** A node aborts such a round only once its own reads have failed for 10 s. After each failure the lease passes to a random node, so the abort needed some node to get a second turn after its own 10 s.

**Fix.** A node makes one attempt without the lease when its 10 s end. The others still get their turns meanwhile, which matters if only this node cannot read. Each abort in the seed now takes 10.5 s.

**Cost.** One more attempt for each node and unreadable round.

**Test.** Seed 1190.

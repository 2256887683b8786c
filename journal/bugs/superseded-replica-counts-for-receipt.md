# A superseded process counted for a receipt

**Found** by a model-run test of replacements. Replica 0 moved to a new host, and one aggregator stayed connected to the old process. It signed a receipt on
that process and two others. After one lost state and a restored ledger, the round was published without the update.

**Cause.** Only the acknowledgements of a decision list incarnations. Watermarks, ledger marks, relayed outcomes and statuses were counted from any process.
Two more gaps showed on reading. A replacement acknowledged watermarks before it was a voter. And it kept the first watermark that it adopted, although
the old process could acknowledge higher ones until the peers had registered the new.

**Fix.** The quorum's client remembers the latest registered incarnation of each replica, and names all four in a swap. A replica that knows a later one refuses and shows it,
and one that is not the named voter refuses too. Statuses count only if none supersedes another, and an outcome counts as relayed by such statuses.
A state adopts the peers' highest watermarks and ledger mark until it is admitted.

Putting the incarnations into each reply would have left every caller to check the sets of three, as decisions do.

**Tests.** `superseded_process_holds_no_watermark_or_outcome_for_a_quorum` and `replacement_inherits_the_watermarks_up_to_its_registration`.

**Cost.** 64 bytes per swap, one repeated swap after a replica's start, and one more status from each replica per relayed outcome.

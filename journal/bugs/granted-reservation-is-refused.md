# A repeated reservation was refused after its grant

**Found by.** A model-run test of the known issues.

**How it showed.** A device repeated its request after the round had reached its target, and got `reservation_refused`. The round still stayed open 294 s for it.

**Cause.** Both checks of whether the round takes reservations came before the look-up of the device's grant.

**Fix.** A process keeps each device's granted window, and grants any request of that device that ends no later.

**Cost.** 32 bytes for each device of a round. The ledger only counts grants, so another process can still refuse the repetition. The device then plans for a later round, before it has trained.

**Test.** `a_repeated_reservation_keeps_its_grant_after_the_round_has_its_target`.

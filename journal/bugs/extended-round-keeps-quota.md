# A round that a fault extended granted no reservations

**Found by** a model-run test of round control, with one restart of an aggregator in a round.

**Symptom.** A round under the floor got a second duration for the loss, but granted about 40 reservations in it. It took three durations.

**Cause.** Only an extension for too few members recorded which reservations had gone unused. A deadline that a loss or a restart had moved kept the used-up quota.

**Fix.** The leader writes that record once in each further duration, after the reserved windows have ended. The record never moves the deadline.

**Not changed.** A round that only a reservation holds open gets the record when that window ends, since until then a reservation may still be used.

**Test.** `a_round_that_a_loss_extends_replaces_its_unused_reservations_once` fails without the fix.

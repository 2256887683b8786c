# A lineage through a reshape

## Problem

A reshape gives a task another schema from some round F on. A trainer publishes three rounds ahead, so it needs the larger model for F while the sums of F - 2 and F - 1 are still to come in the old shape.
The first version stopped at F. A second lineage then lost the optimizer's moments, paused the task, and proved nothing about the earlier rounds.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| When do the weights change shape? | At the first certified sum of the new schema. Until then each step has a second, derived model | At the first publication, with late sums padded. A catalogue is unsigned and a recovery can undo a reshape, so a shrink that never happened would have discarded trained values. A restore can also make the trainer publish an old round again |
| What does the step record? | A whole template, of which only the new elements count | The new elements alone, which need an index format of their own. The trainer's reshaped model, which would let it replace any weight unnoticed |
| Which elements correspond? | Those with equal indexes | An index map for a reordered vocabulary. Not built: appending words needs none |
| Adam's state for new rows | Zero moments under the tensor's bias corrections, as for a word that no device had typed | Corrections for each element, which add two thirds to the checkpoint |
| How far ahead may a trainer publish? | Eight rounds, whose descriptors are fixed | 64. A later round could get another schema after it had a model that cannot be replaced |

## Limits

- A trainer chooses the new values, as it chooses the initial model. `verify-model` counts them.
- While a reshape is pending, each step builds and hashes one more model.
- A `Simulation` has one schema.

## Reshapes under faults

The simulation now reshapes the task in seeds from 1750 on. Its first 200 seeds found two false errors.

| Symptom | Cause |
|---|---|
| A reshape that had succeeded was reported as replayed | After a lost reply, the aggregator refused the repetition before the catalogue showed its effect |
| An update for a named round was refused for its dimension | The client asked once for later specs, and took an outage for their absence. It now retries. Without a named round it still fails at once, so that a wrong input needs no connection |

Reading found two more. A batch was sized by the spec with the larger uploads, but 3,000,000 values of 8 bits have smaller uploads and larger proofs than 2,000,000 of 32 bits, so 16 fit a request instead of 18.
And only aggregators compared a reshape of the first task with its trust file.

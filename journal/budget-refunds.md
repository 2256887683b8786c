# When a device refunds its privacy budget

## Problem

A device charged every round that it prepared an upload for. After four rounds that were aborted for too few members, 300 devices with a budget of 0.1 refused every later round,
although no sum had held an update of theirs. Devices that got `round_full` were charged too.

## What proves that nothing was revealed

An upload is masked with a seed that is bound to its device id and its round's descriptor. Only the release of a set with that device removes the mask, and the enclave releases at most one set a round.

| Evidence | Refund | Reason |
|---|---|---|
| `round_full`, `round_closed` or no receipt | No | It is unsigned, and the aggregator may have added the upload |
| An abort whose `released` is empty | Yes | Replicas vote for it only once no release can be decided. That includes `storage_lost` |
| A version 1 abort | Only for `too_few_members` | It has no `released`, and the other reasons can follow a release |
| A sum, or an abort that released the members | If the list lacks the device | The list must have the certified Merkle root. Its digest alone would not do, if a replica took that from the aggregator |
| An abort that released another set | No | That set's list is not served |
| A gap | No | The lost epoch may have released a set |
| The outcome of another descriptor with the same round number | No | It is of another start of a copy |

A refund is a final status of the attempt, and the spent budget is a sum over the attempts, so no refund can count twice.

## When to fetch the evidence

| Option | Result |
|---|---|
| Only in `fetch_result` | An app that checks no result gets no refund |
| Only once the budget refuses | No request before then, but member lists expire after a day |
| Before each upload | A list of 40,000 members has 10.9 MB, which can outlast the margin before the deadline |
| **At each check-in, and before an upload within a quarter of the remaining time** | One outcome for each round with noise. A list only after an upload without a receipt |

The requests depend on receipts and outcomes, which the server knows, and with noise on no training result.

## Whether the update is freed too

The first version let every refunded update join another round. That is as sound as the refund, but both rest on one release per round, which a revert of the replicas' memory breaks.
A wrong refund then costs one round of zCDP, whereas a wrongly freed update without noise can be read exactly. It also changed what a repeated `submit` returns after an abort.
So only two kinds were freed: an update that was refused for its size, as before, and an [evaluation](evaluation-identity.md).
That [stalled deterministic training](bugs/aborted-round-stalls-deterministic-fleet.md), so an update with a model and without noise may now also join a named round.

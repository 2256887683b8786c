# A restore turned a final refusal into a receipt

The simulation found it in one seed of 2,000, and it was then documented as an exception. A model-run test of restores reproduced it on real processes.

**How it showed.** A device got `invalid_upload`. The ledger was replaced by an earlier snapshot, and the device's valid upload joined that round.

**Cause.** A watermark covered only members, so nothing outside the ledger knew of a refusal.

**Fix.** The watermark of an open round also has the count of its refused devices, and a hash chain over their ids. `invalid_upload` waits for it as a receipt does.
A ledger that lacks one of those refusals cannot say whom to exclude, so the round closes. It is published if its members are exactly the watermark's, and aborted as
`storage_lost` if the restored log has gained others.

| Rejected option | Reason |
|---|---|
| Copy the open round's refusals into the backup | It leaves all later ones |
| Keep the ids at the replicas, and write them back | Their number has no bound that fits a replica's state |
| Count refusals in the ledger mark | Every node would contend for one record, with a status call for each batch |

The ids of such refusals are still missing from `rounds/N/refusals`. The device then gets `round_closed`.

**Tests.** `a_round_whose_ledger_lost_a_refusal_is_closed_and_published` gets a receipt without the fix. `a_round_whose_ledger_kept_its_refusals_stays_open` is its control.
The simulation no longer excuses a member that was told `invalid_upload`.

**Cost.** A refusal waits for three replicas. A restore that loses one ends the round early, which aborts it if it is under the floor.

**Format.** The last field of a watermark and of a coverage record was a `bool`. It is now an enum whose tags 0 and 1 mean the same, so stored states and
signatures stay valid. Tag 2 is new, and an enclave of release 0.3 cannot decode it.

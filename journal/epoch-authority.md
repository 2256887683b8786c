# What the owners can do with an epoch

**Problem.** A model's review of the design found that two owner keys could forge a result. An epoch carried a whole set of task parameters, any valid set was accepted,
and a bundle brings its own chain. So the owners could name their own voting keys and `first_round = 2`, and certify any sum for a round that was already published.
`two_owners_cannot_certify_a_round_with_their_own_voting_keys` showed that outcome verifying. One existing test even expected changed keys to pass.

The same signatures had two more powers at the replicas. They made each replica erase its ratchet, and they could begin an epoch at a published round,
for which the real replicas would then certify a second outcome.

## Decision

| Change | What it stops by itself |
|---|---|
| An epoch may change only `first_round`, at every verifier | A certificate without the trust file's replicas; a lower floor; another enrolment key |
| A replica refuses an epoch that begins before its next round plus eight | A second descriptor or outcome of a round. A certificate needs three replicas and so does a ratchet, so two replicas would have to do both. |
| A replica enters an epoch only with its host's permit | The abort of a running task by the owners alone; a repeated round after three replicas lost their disks |

Every release built its epochs from the previous parameters, so no stored chain changes. The wire format of an epoch is the same.

The round check also covers the first epoch that a chain adds. Otherwise a chain of two, at round 2 and at round 1,000,001, would take
the published rounds from epoch 0, and their certificates would stop verifying.

## Options

- **Drop the parameters from `Epoch`.** That is the clean form, but it changes the digest of every stored epoch.
- **Require `first_round` to follow a multiple of a million at the verifier.** It protects only tasks with fewer rounds than that, and the replicas' check protects all.
- **Have the replicas vote on each epoch.** That would also certify the gap. It needs a new `Authorization`, which no released client decodes.
- **A permit for every entry.** This was the first plan, and it was wrong: the permit is erased with the first ratchet, so each later disk replacement would have needed the recovery's file again.
  Instead, the statuses of two peers that hold the ratchet count as proof that all participants had permits.
- **Two peers' statuses for every replica.** This was the second plan, and it was wrong too. The statuses prove that some hosts with the task's keys had permits, and a recovered copy has such hosts.
  An aggregator of the copy whose `enclave_urls` named two of the original's replicas moved both, which erased their ratchets and halted the original. Release 0.4.0 refused that by the ledger's mark.
  Now the statuses count only at a replica that holds no ratchet, share or candidate.
- **Two peers' statuses for a replica that is absent from the epoch, or unconfirmed after a reboot.** Either would spare an operator's step. But a copy's recovery can name any index as absent,
  and the original's hosts reboot too.
- **Bring back the test for another ledger's mark.** The aggregator made that test, so it protects only against an honest one. A replica cannot make it, since an activated ledger also changes the mark.

The permit replaced three mechanisms: the host's list of excluded epochs, the ledger's permit record, and the client's test for another ledger's mark.

## What remains

- The gap is still only the owners' word. With the aggregators, they can show a device a gap and withhold its certificates. They cannot show another sum.
- An aggregator of a recovered copy that reaches two of the copy's replicas and an *empty* one of the original's brings that one into the copy's epoch. It loses no state, but the original's aggregators are unready
  until it is emptied again. An empty replica has nothing that tells the two deployments apart.
- A replica with intact state of an earlier epoch cannot tell that this epoch has ended. So an absent replica needs a permit, which `recover` writes on one host.
  A replica that is rebooted on a disk from before a recovery needs an empty `data/`.
- A replica that loses its disk after it alone has activated a new ratchet has used up its permit, so that generation needs another recovery.

## Tests

The model `an_epoch_needs_permits_and_repeats_no_round` runs the real replicas through every order of permits, outcomes, entries, a disk loss and a generation.
It fails without either of the replicas' checks. The model and `recovered_copy_leaves_the_replicas_of_the_original_in_their_epoch` both fail if two statuses move a replica that holds a ratchet.

# The decision log

**Problem.** Today's replicas decide two subjects for each round of one task, and sign with keys that outlive their disks. A replica that loses its votes must
therefore be fenced by incarnations, and no key, replica or quorum size can change in service. A design for one log with ballot keys existed, with an abstract
model in which signatures were ideal and a recovery was one step. Only models had written or reviewed it. `onesum-log` is its real state machine, built to be checked
before the service depends on it. [The specification](../spec/decision-log.md) has the resulting rules.

## Counterexamples to the design

| The design said | Counterexample | Change | Evidence |
|---|---|---|---|
| A replica refuses a recovery if it "has signed another link with that count". A link holds no ballot key. | A file copy of replica 1 gives a second offer. The two sets of offers give two first states under **one** link, and the other replicas sign both. | The link covers the ballot keys, and so determines its first state. Two installations from one copy then also have different genesis links. | Without the change, `design_two_recoveries_with_one_count` finds two states at one log index. |
| An offer names the key that it replaces, and a replaced process never offers again. | A process need not learn that it was replaced. A joins, unseen by A. B replaces A and ends. A offers again and rejoins. B's old offer, which replaces A, is valid again. | An offer names the digest of one state. It also expires at the next decision, so an aggregator cannot save up the offers of ended processes. | `an_offer_stays_invalid_when_the_key_that_it_replaced_returns` runs this history. The design's offer format was not built. |
| An offer is attested with today's enclave identity. | That identity covers the voting key, which is the same in every binary. A retired binary could join with the identity of a current one. | The attestation covers the ballot key. | By reading. `an_untrusted_binary_cannot_join_even_with_another_process_s_attestation` tests the change. |
| Seed shares sign the state's digest, and only a hostile replica can bias a seed. | An aggregator reads the shares, and gets new ones by deciding any other task's command first. It also picks the quorum. | Shares sign the task and the round. The choice of quorum remains: 4 or 15 seeds for each epoch. Today's seeds have no bias, so this is a loss. | By reading. `other_commands_do_not_resample_a_selection_seed` tests the change. |
| Genesis is recovery 0. | One replica signs, and another loses its disk. Count 0 is used up, and a recovery needs a certified state, so the deployment can never start. | A genesis may have a higher count. | `a_genesis_that_lost_a_disk_is_repeated_with_the_next_count` |
| A replaced process never offers again. | The replica that was absent from a recovery, or that a file copy displaced, stays out until someone deletes its disk. | Its next start draws a new key. | `a_replaced_process_offers_again_only_after_a_restart_with_a_new_key` |
| A task id hashes the link digest at its creation. | The genesis link covers the boundaries, which hold the task ids. | The tasks of a genesis hash the deployment id. | The definition was circular. |

Two remained open.

- **A withheld roster change splits the devices.** The aggregator certifies a roster change and shows it to nobody. The log halts, and the owners recover without the change.
  A device that is then shown the change refuses the recovered chain. `a_withheld_roster_change_splits_no_devices_after_a_recovery` shows it. No round gets two outcomes.
  Refusing `SignLink` while a roster change is locked does not help: the holders of the lock may be the replicas that lost their disks, and otherwise it blocks the recovery.
  A recovery could name the roster proposals that it cancels, since the owners signed them. But then a former roster and its owners could undo their own removal.
  [A later fix](bugs/withheld-roster-change-splits-devices.md) lets a device drop one last change.
- **"Propose `Join` before other commands" lets one hostile replica stop an honest aggregator.** It offers a new key in every state. The aggregator must limit each index's joins.
  The model does not show this, because its hostile replica does not answer the honest aggregator.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Sharing the enclave's `Acceptor` | A separate one, with four short rules. Half of the enclave's rules infer lost votes from peers, which sealed ballot keys make unnecessary. The old one is deleted when the log replaces it. | Making it generic and moving it. That changes the measured binary, and keeps states that the log cannot reach. |
| Releases and verdicts | Opaque payloads, which a `Host` validates. | Today's types, which name the task digest and `key_digest`, and change with the upload format. Digests alone: a second aggregator could not complete a lock's outcome without its contents. |
| Durability | `Transition::commit` takes the store function and returns the response. After a failed store, the next response waits for another store, since the write may have reached the disk. | Returning the record beside the reply, which lets a caller send the reply first. |
| Who answers `SignState` | Members only. | Any holder of a voting key. That is safe for agreement, but a removed process would keep signing. |
| Opening the next ballot | Only in `handle_timeout`. | Also at once, after more than `n - q` conflicts. This was the first version. A mutation made it loop forever without a timeout, which showed that two proposers would have no back-off either. |
| Boundary proofs | All of a link's leaves, up to 2 kB, under the usual Merkle root. | Paths of 192 bytes. The path functions are private to a crate of the measured binary. Paths can be added without changing a link. |
| Negative controls | The model uses the known keys to produce what a weaker rule would accept. | Switches in the state machine, which would put unsafe paths into the enclave. |

## The model check

The model runs the real `Replica` once for each distinct record and request, with real signatures. Its progress property runs the real `Proposer` from every reachable set of
records, with no knowledge but the genesis. That is stricter than the abstract model, whose honest aggregator knew every lock and certified state. So a joined replica counts as
repaired only once it has adopted a state with its key.

The model certifies a state as soon as its confirmation exists, and signs a recovery in one step. Only one task has commands. Signatures dominate the cost: a step of the
progress check takes 3 to 30 ms, so the largest bounds are below those of the abstract model.

| Test, after `design_` | States | Progress steps | Runs |
|---|--:|--:|---|
| `owners_cannot_replace_a_replica` | 163 | 168 | by default |
| `two_recoveries_with_one_count` | 200 | 182 | by default |
| `lost_disk_in_two_ballots` | 574 | 347 | by default |
| `two_lost_disks_need_no_recovery` | 592 | 547 | by default |
| `file_copy_and_restart` | 971 | 415 | by default |
| `growth_to_six` | 1,040 | 1,054 | by default |
| `single_acks_in_two_ballots` | 44,823 | 1,962 | by default |
| `replacement_with_a_lost_disk` | 1,240 | 1,190 | `--ignored`, 4 s |
| `growth_with_a_lost_disk` | 3,974 | 3,405 | `--ignored`, 14 s |
| `joining_replica_loses_its_disk` | 5,863 | 2,992 | `--ignored`, 9 s |
| `six_replicas_with_a_hostile_one_need_no_recovery` | 7,734 | 6,395 | `--ignored`, 32 s |
| `recovery_beside_a_running_original` | 11,373 | 3,191 | `--ignored`, 93 s |
| `competing_recoveries_after_two_disk_losses` | 12,024 | 2,519 | `--ignored`, 42 s |
| `successive_disk_losses_need_no_recovery` | 18,228 | 5,129 | `--ignored`, 13 s |
| `every_honest_disk_is_lost` | 22,963 | 3,928 | `--ignored`, 16 s |
| `removed_replicas_keep_running` | 26,510 | 4,765 | `--ignored`, 27 s |
| `six_replicas_lose_a_zone` | 30,511 | 15,508 | `--ignored`, 91 s |
| `two_ballots_across_an_epoch_change` | 54,477 | 3,677 | `--ignored`, 25 s |
| `single_acks_with_competing_joins` | 3,198,909 | 4,777 | `--ignored`, 126 s |
| `single_acks_across_an_epoch_change` | 4,098,590 | 7,448 | `--ignored`, 190 s |

None has a violation. The times are CPU time of one run at `opt-level = 3`, on a shared machine. All default tests of the crate take 26 CPU-seconds.

All seven negative controls find their violation: a derived ballot key, volatile votes, volatile ballot keys, a removed member that counts, a lock that decides, a replayed offer,
and a roster without permits. A first attempt at the replay control lost two different disks and found nothing. The replayed offer must come from a process that never saw itself join.

Twelve mutations of the source each failed at least one test. The model was run on four of them, and failed each time: a link without the ballot keys,
a `HoldLock` that ignores later ballots, a `CastVote` that ignores the lock, and a proposer that ignores the lock.

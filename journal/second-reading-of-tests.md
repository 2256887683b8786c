# A second reading of the changed tests

When a fault test fails, the system is fixed. A test that is itself wrong gets a replacement that is as strict, and a second reader checks it.
A model that wrote none of these changes read them, each beside the product code. They are the changes before release 0.5.0 that nobody had checked, and those from that release to 978e0e1a.

**No remaining change was found to hide a fault of the product.** One had, and was already undone. Three had dropped a case without need, and each case passed when it was restored. One new wait left a race.

| Test | Change | Verdict |
|---|---|---|
| `test_rotations.py` (7dad7c6a) | Six replicas instead of four | **Weaker without need; restored.** It now runs both. Four replicas have no spare during an upgrade |
| `lost_receipts` (bb728247) | The stores are reverted with the ledger and the replicas | **Weaker without need; restored.** Without that, a node is not ready, so only the upload's case had to go. A confirmation and a witness still halt the task |
| `retry_after_is_honoured` (94520611) | Skips each request with its predecessor's route | **Weaker without need; strengthened.** An early retry on the same route would have passed. It now skips exactly one request, the body |
| `the_checkpoint_of_a_lost_node_survives_the_loss_of_each_store_in_turn` (285c1533) | Waits for the first page of commitments | Weaker, sound: a leader that finds a batch file lost closes the round. **The wait is changed**, since a crash could leave the page with two copies for good. That race was found by reading, and not seen |
| Seed 930's operator | Grants a missing permit | Weaker, sound: only for a link of the deployment's own chain, and only while the status asks for `onesum permit`. A forger's recovery gets none |
| The launcher's locked stacks | Requires three | As strict: a replica that can lock only its keys starts exactly three workers |
| `histories.rs` (c545ef7a) | Stops the aggregators before `recover --force` | Weaker, sound: the race gives a refusal that asks for a repeat. `test_forced_recovery.py` now runs the command beside live aggregators. No test has both those and an empty replica |
| `test_disks.py`, `test_restores.py` (bfa1a3c5) | Accept any store's name | Weaker, sound: every store has the fault, and the first two refusals end the command |
| Reverted replicas (7ff1450a), a joined replica's key (bdef3e99) | Wait for the first probe, and for every round key | As strict: the same final assertions |
| A restore that removes a checkpoint (bb19de12) | Waits until the replicas are fed | Weaker, sound: the restore also removes the batch files, so members that no replica has cannot be published |
| The browser's call (bb19de12) | Repeats without a bound | As strict: only after a navigation, and any other error fails |
| Flower's lock around `ast.parse`, `test_full_disk.py`, HAProxy's zone test | A lock, one more wait, more uploads | As strict. The last two are stricter |
| A phone's killed preparation (9f0ae8ff) | Another name for the temporary file | As strict for this release's files. Those with the earlier name are no longer tested |
| The saturation benchmark (4d517d78) | Other sizes and rates | It gates nothing. Its figures cannot be compared with earlier ones |
| The simulation's timeouts (204aef6a) | Up to nine more durations | Weaker, sound: computed from each seed's members, by the service's rule for a round under the floor |
| The simulation's full disk and its check of a restore (96b2240f) | Keeps refusing; lists every restored blob | As strict: the fault lasts longer, and the same blobs are required |
| The checkers of seals, gaps and votes | Read grouped decisions and swaps | As strict. Seals are now kept for each task |
| The simulator's `close` (1019540d) | Repeats for 60 s | Weaker, sound: only without a quorum, which its own faults cause |
| The simulator's scrapes (9b096fce) | Up to ten tries | As strict: they feed only the report of CPU time |
| The Arm skips (8c5702b1, b2d926aa, 5ef5bbb8) | Memory estimates, false replies, statistics | Weaker, sound: native runs have them all. No test checks those estimates on Arm |
| `a_close_passes_on_at_most_eight_durations_of_a_longer_round` (0b2e66a2) | The first close leaves 21 durations, and the second 8 | Weaker, sound: the first expectation took back deadlines that check-ins had announced |
| `test_a_negative_weight_does_not_end_the_run` | Honest weights of 1 instead of 0, and two hostile devices | As strict: the total is still negative, and a node of weight 0 now stays out |
| The pickled client's state (8577bc94) | One more field | As strict |
| A lost certificate's final error (476ec9ef) | Waits while the reply is `unavailable` | Weaker, sound: a slow listing must give no final error, and any other reply fails |
| A trainer's idle rounds (476ec9ef) | Waited for the reshape | That wait did hide a fault, which 4d39c469 fixed. The wait is gone |
| The wait behind a backlog (a9746a89, 9209bd77) | Deleted, and then moved to the committer | As strict: the same backlog, service time and 1.5 s |
| The order of batch slots (a421f61c) | Oldest first, instead of in turn | Weaker, sound: a new policy, with an exact bound of 1.5 s |
| `an_overloaded_service_gets_one_upload_per_pause_whatever_its_url_count` | Leaves out the last request | As strict: that is the body, and each retry is still checked |
| `delay_follows_a_bounded_retry_after` (0ed18600) | `overloaded` instead of `unavailable` | As strict: the same bounds, and a new test has `unavailable` |
| The clients' final refusals | Injected twice | As strict: a second aggregator now confirms a refusal, and the requests are counted |
| Weighted seed sums (9d91149c, 1d42c11c) | A refusal names no seed, and a release has one sum | As strict: new cases have errors in several seeds |
| The memory of the largest task, and of fifty | 12.5 MB in reserve instead of 6.5; at least 20 tasks fed instead of 2 | Stricter |
| The masking kernel's overflow (b739d9ed) | Deleted with the kernel | As strict: its successor's test has the extremes on every backend |
| A watermark of a replica that loses its state | Paused replicas answer a status | As strict: a node stores no watermark while only one answers |
| Retired receipt keys (ce64f5b8) | Moved to `receipt_keys.rs` | Stricter: exact rounds for 60 keys |
| A dense change far below the rounding error (0e43c5d4) | 255 rounds instead of one | Weaker, sound: one mean cannot tell 0.1 deviations from none. The mean step has the same bound |
| A model's clip norm (b938a69d) | A schema for adaptive clipping | Weaker, sound: the earlier schemas now refuse such a clip norm, which is tested |
| A repeated `replace-host` (af533164) | Requires a working member, instead of the same one | As strict for an operator: the host joins, and keeps its data across a restart |
| `slow_uploads_that_pause_or_restart_once_keep_their_slots` (1f16eb71) | The round has its floor | Undone since, with the preemption. It was weaker, and a real cost: under the floor, an honest slow upload can now lose its slot. A new test requires seven of eight to finish |
| Uploads that never finish (1f16eb71) | An expected failure passes | Undone since. It was stricter, with a narrower expected failure for a series of such uploads |
| A slow store's later certificate, and a second zone's last store (99cf2300) | Write their states directly | As strict: the same assertions |
| A trainer's fallback from a cache (7cd72ef3) | A shorter first wait | Stricter: the wait now ends before the retries do |
| The service tests' `empty_directory` (c49cbdb7) | Repeats the removal | As strict: only while a running node writes there |
| Most tests (9b0d6e1e) | Pass `--no-models` | The same workload as before. So the fault tests do not run the new default |
| Three tests' memory budgets | Raised | Sound: tasks now reserve memory for larger models |

## A reading of the changes up to ce71973d

Another model, which wrote none of them, read the first reader's own four edits, and every changed test from 978e0e1a to ce71973d. **None hides a fault of the product.** It read the changes beside the product code, and ran no mutation.

| Test | Change | Verdict |
|---|---|---|
| `test_rotations.py` (89f36b5a) | Runs four and six replicas | Stricter: the steps, the arrival rate and the assertions are the same for both |
| `lost_receipts` (89f36b5a) | Two cases without reverted stores; the wait for readiness also ends on "lost a checkpoint" | Stricter: the three earlier cases still need a ready node, and all five have the same assertions |
| `retry_after_is_honoured` (89f36b5a) | Counts nine requests and eight attempts | Stricter: exactly one request may repeat its predecessor's route, and the body does. The bound of 5 s is the same |
| `the_checkpoint_of_a_lost_node_survives_the_loss_of_each_store_in_turn` (3eeb19ea) | Waits for the page before the crash, and for the new leader's listing after it | As strict for the checkpoint: each store is still lost, and the exact sum is required. It no longer has a crash before the page is stored. `the_finalizer_stores_the_pages_that_the_leader_could_not` covers a missing page, without lost stores |
| `test_a_failed_replacement_leaves_the_task_on_its_only_store` (be52bac0) | Stops the old store before the replacement that cannot write its label | As strict: while that store answers with its blobs, the command now refuses before it writes a label, and a new assertion requires that. The unchanged map and the round's exact sum are still required |
| The simulation's reshape, for seed 1758 (87ec5571) | Accepts "the task already has this spec" | As strict: only if the checker's own record of the task has the requested dimension, so an outdated catalogue is still a violation. The random draws are the same |
| `eviction.rs` (324ec38e) | Two tests of preemption are deleted, and the known issue is wider | Weaker, as the product is: the file is again what it was before 1f16eb71. The README lists the issue |
| `rounding_error.rs` (9d9af907) | A helper takes a change for each round | As strict: the earlier tests pass a constant one |

The other changes in that range only add tests. Two of those are expected failures, each with a row in the README.

## A reading of the changes after ce71973d

A third model, which wrote none of them, read every later change of a test or a simulation script. **One no longer reaches a state in which the product fails: that for seed 5009764.** It ran no test and no mutation.

| Test | Change | Verdict |
|---|---|---|
| The simulation's loss of disks, for seed 4008125 (e22bcec8) | Waits 30 s longer for each round that the script has closed in a retired task with an unfinished round | A longer timeout, sound: a close gives its remaining time to the next round, so no correct service could meet the earlier one. Every other step and the random draws are the same |
| The simulation's loss of every disk, for seed 5009764 (e6f5f3c9) | Wipes the replicas again after the aggregators' crash | Weaker: the fault now matches its name, and no check changed. But it omits replicas that have the state and no mark, from which [a recovery can lose a task](bugs/seed-5009764.md) without a public abort |
| Three new system tests (c630c62e) | Wait for a model or for paused aggregators, or have one aggregator | As strict: each removes a race of the test, and keeps its assertions |
| A dense change of 1e-4 in `rounding_error.rs` | Must move the weights within four rounds instead of one | Weaker, as the product is: the earlier assertion is now an expected failure, which the README lists. In return, the expected failure for unchanged rows passes |
| `links.rs` (580fdac5) | Waits until no call refers to a replica, instead of stopping the replicas before their wipe | As strict: the same loss and assertions |
| `test_balancer_overload.py` | Bounds of 32 instead of 128 and 64, after 2.5 s without handshakes | Stricter for a thread without recent handshakes. No test checks that the bounds grow with the rate |
| `test_task_history.py` | A change without a history deletes that history, instead of using a copy of the key | As strict: the recovery has the same files. A new test requires that a copy is refused |
| The expected failure for a copy of the authority's key | Replaced by that test | As strict: the copy changes nothing without the directory, and its change with the directory survives a recovery |
| The expected failure for a backup without a page | Requires a report of the loss | As strict as for a lost result: the command succeeds and names the round, and fails while a store that may have the page is silent |
| The expected failure for a change after an abort | Passes | Stricter: it also requires the mean, and a refusal after the sum. A narrower expected failure remains |
| The manual's device sends no zero update | Round 1 is published instead of aborted | As strict: an abort now frees the change, and round 2 must still be empty |
| A round's duration in `test_submit.py` (2f38f80a) | Has a cluster of its own | As strict: the same assertion |
| A cached member list of an expired result | A model's file has expired too | As strict: a real aggregator expires both together |
| `CrashingLink` in `crashes.rs` | Every call to the log except a read is a crash point | Stricter |
| The admission, transport, privacy and lineage tests, those of 9893203c, and `run_change` | Shared setup, or a parameter with the earlier value as its default | The same workloads and assertions |

The other changes only add tests. `test_a_hung_aggregator_causes_no_refusals` shows the bound on waiting requests, which its burst would probably also reach without the hung aggregator.

## Not checked

- The first reader saw the parts of each change that remove a line. It saw a change that only adds lines, such as a wait, only from 476ec9ef on, or where a row names it.
- The seeds and the mutations were not run. A change of the product's timing changes what a seed does.
- The restored cases were not run against a product with the defect that they guard against.
- Kotlin's and Swift's tests, and the simulation's timeouts for a repeated total loss and for early closes.

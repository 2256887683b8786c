# Unstable tests

A model found the first three by running the suites, and many copies of single tests, on four busy cores.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `a_slow_finalization_attracts_no_other_node_until_it_stops` | One finalizer instead of two, in 45 of 48 concurrent copies | The test stopped node 0, but under load the leadership had moved while the round was filled | It stops the node that it saw finalize. Both counts and the final publication are asserted as before. |
| `replicas_generate_a_ratchet_only_before_the_first_announcement` | A wiped disk was not empty, in 4 of 361 runs | Requests to replicas outlive their node by design, and a late `OfferContribution` made a wiped replica store a share | It stops all replicas before it wipes one, and asserts that none has a ratchet or a candidate |
| `deploying_the_output_of_init_again_loses_nothing` | A launcher once exited with `EBUSY` | See below | The launcher retries the seal for 30 s |

Stopping the replicas first did not suffice for the second test (4 failures in 221 runs), nor did awaiting the node's tasks (1 in 224).

## The launcher's `EBUSY`

This one is a product bug. Linux refuses `F_SEAL_WRITE` on a memory file if one of its pages keeps an extra reference for about 150 ms.
A loop of 4,436 seals did not provoke that. A page that is spliced into a pipe does, every time: `sealing_outlasts_a_transient_page_reference`
asserts that the single call which the launcher used to make fails with `EBUSY`, and that the retry succeeds.

That the original failure came from this call is an inference, because eight steps shared one error message. Each now names itself.

The fix costs nothing on a start that meets no reference.

## Unseeded randomness

A run of CI failed in `the_mean_of_bfloat16_tensors_is_float32`: the mean was 0.0078124995, not 0.0078125. It did so in 14 of 2,000 runs.
The device key seeds the stochastic rounding, and the test generated its key. A value that is rounded down by one step, as the encoding
allows, is the next `float32`. The test now has a fixed key, and compares as exactly as before.

## Recovery tests that timed out under load

At a load of 300 to 500, 14 tests waited 180 s in vain for an epoch or a halt. No node hung in the logs that a model read: the nodes
*started* 15 to 90 s apart, the last ones around the timeout. One thread forks the nodes of all 32 concurrent tests in turn, and the wait
started its test's 7 to 13 nodes itself. Even a plain run of CI showed 7 s for each. The wait now begins once the nodes have been started.

The suite now also runs only eight tests at once. With ten it took 351 s, against 1,178 s with 32, on a machine with other load.
Forking in parallel was not tried: that queue also limits the load on the suites that run beside this one, some against deadlines.

## Other races

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `killed_phones_join_a_published_round` | `RoundClosed`, in a loaded run of CI | About 20 launches of a JVM had to fit into a round of 60 s | A round of an hour, which the test closes |
| `repair_copies_the_certificates_that_a_restored_ledger_lacks` | By reading | A staging file counted as a copy, so the test could kill its writer | Only complete files count |
| The Flower deployment, and the storage tests that restart etcd | By reading | Their ports came from binding port 0, so another test could get one while its server was down | Reserved ports. The storage tests no longer repeat a failed start. |
| `another_ledger_is_not_adopted_while_an_aggregator_is_starting_on_the_marked_one` | A timeout in 9 of 12 runs; in none of 24 afterwards | Its fault raced the stores' first binding, which had begun to need the same listing | The stores are bound first |
| `open_round_on_sqlite_goes_on_and_is_published` | Once, `migrate` found an aggregator that had not been started. The first guess, before the log was read, was a slow start | Probably another test's fork held the listener that had probed the port. 26 more runs passed | A probe binds without listening |
| The `service` and `cli` suites together | By reading | Most tests reserved two of the 128 blocks of ports, and used one | A workspace reserves its block at the first use |
| `excess_long_polls_are_refused_and_the_others_outlast_the_uploads`, `a_slow_append_does_not_lose_to_the_appends_of_other_nodes` | A request that the test held open timed out, with 20 test threads on four cores | All tests prepared their uploads in Rayon's global pool, where 20 phones waited 18 s behind other tests' cohorts | A few phones are prepared on the test's thread, and cohorts in a pool of their own |

`largest_task_runs_locked_under_the_default_limit` once met the replicas' timeout of 5 s, when it ran nine times slower than in CI. It is unchanged.

Repeated runs of every suite at a load of 400 then found two tests that acted before their precondition held. Both now wait for it, and assert what they did before.

| Test | How it showed | Missing precondition |
|---|---|---|
| `the_double_vote_of_two_rolled_back_replicas_is_caught` | The checker reported the second key without naming the outcome | An observer had recorded the first outcome before the aggregators were killed |
| `a_copy_from_before_the_first_start_uses_the_store_only_after_set_store` | The copy called the original's round a gap | The original had archived its genesis and its certificate, which happens in the background. It was stopped 0.5 s after the outcome |

Seed 1758 failed with "the task already has this spec". Its script drew the task's present dimension for a reshape, which happens once in 2,000 draws. It now accepts that refusal if, and only if, the dimension is the present one.

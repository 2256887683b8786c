# A test's revert of the replicas was undone by a call in flight

**Found by.** `make test` on a fresh clone, and then a model-run repetition of the test, which failed 38 of 320 runs under load.

**How it showed.** `replicas_that_were_reverted_across_a_roster_change_halt_the_task_until_a_recovery` waited for a halt that never came. The node announced the open round and went on serving it.

**Cause.** The test was wrong. A roster change returns once a quorum holds the new state, and its call to the fourth replica goes on in the background. The test reverted the replicas at once.
If the call arrived afterwards, that replica held the roster change again, the node gave it to the others, and nothing was left to halt for.

An instrumented copy of the test ran 320 times, 16 at once on four cores:

| A call was in flight at the revert | A replica had the link again | Halted | Runs |
|---|---|---|---|
| No | No | Yes | 224 |
| Yes | No | Yes | 68 |
| Yes | Yes | Yes, since the first quorum lacked that replica | 4 |
| Yes | Yes | **No** | 24 |

With a wait for the calls before the revert, all 320 runs halted.

**Why serving is safe.** The call carries a state that a quorum has certified. Replicas that adopt it are as if their snapshots had been taken just after the roster change, so the usual comparison applies to that later point.
If the ledger, a store or a device has anything beyond it, the task halts. If not, no certificate that anyone holds is contradicted, and the intact ledger still has every receipt.
A revert that nobody has evidence of remains the README's known issue of the second sum.

**Fix.** The harness's `roll_back_replicas` waits until no call is in flight. Two tests already did that by themselves, and a test of restored ledgers had the same race.
The test is now also stricter: the node must never offer the round before the halt.

**A wrong first attempt.** The wait never ended, because the test's helper leaked its connection to the replicas.

**Cost.** None. The product is unchanged.

**Test.** That test, and `a_delayed_roster_change_that_reaches_reverted_replicas_hides_no_outcome_and_no_receipt`, which delivers the late state on purpose. Both are in the aggregator's `tests/links.rs`.

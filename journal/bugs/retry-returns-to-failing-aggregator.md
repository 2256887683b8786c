# Behind a load balancer, a retry can return to the failing aggregator (open)

**Found by.** Model-run repetitions of the test of [balancer-keeps-failing-aggregator](balancer-keeps-failing-aggregator.md).

**How it showed.** One of three aggregators could not write its checkpoints, and an idle task kept its `/readyz` at 200. In three of eight runs, one of 60 devices got no receipt in 45 s. No receipt was lost.

**Cause.** The balancer hashes each `Onesum-Route` anew, so a third of the retries reach the same aggregator. That this delayed those devices is inferred, and was not traced.

**Why it stays.** No fix was built.

| Option | Why not |
|---|---|
| Add the route to the path's hash, modulo the number of servers | Every change of that number then moves most uploads away from their prefixes, which consistent hashing prevents |
| The device names the aggregator to avoid | It needs a new header in replies and requests, and a rule in every balancer |
| Fail `/readyz` for any task's failure | One damaged task would remove every aggregator |

**Test.** `test_the_next_route_of_an_upload_reaches_another_aggregator`, an expected failure.

# Behind nginx, one unready aggregator stopped the trainer and most downloads

**Found by.** A model-run test of [an earlier fix](draining-node-attracts-nginx-requests.md), which covered only two paths.

**Symptom.** While slow phones downloaded a model, `assign_model` and up to 8 of 10 `fetch_model` calls failed.

**Cause.** The node that answers 503 at once has the fewest connections, so `least_conn` sent it every retry.

**Fix.** `random`, under which retries are independent. Excluding a node after a 503 would also exclude one that says `overloaded`.

**Cost.** Downloads no longer prefer the least busy aggregator.

**Test.** nginx is not in the test suite. The script that found the bug passed twice after the fix, as did its control.

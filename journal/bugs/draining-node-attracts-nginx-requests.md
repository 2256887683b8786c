# Behind nginx, the drain of one aggregator stopped every device

**Found by.** A model-run test of the fix that keeps the listener open during a drain, which introduced it.

**How it showed.** With two of three nodes ready, 79 of 80 requests for `check-in` and `rounds/current` got 503, and 16 of 20 submissions failed.

**Cause.** The draining node had ended its long polls and refused at once, so it had the fewest connections, and `least_conn` sent it nearly every request.

**Fix.** `deploy/nginx.conf` sends those paths to an upstream of their own, in which a 503 excludes a node for 5 s and the request goes to the next.

**Cost.** A node that is ready again gets those requests up to 5 s later.

**Test.** nginx is not in the test suite. The script that found the bug passed after the fix.

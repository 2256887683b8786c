# A drain closed the listener at once

**Found** by two model-run tests. After SIGTERM, `/healthz` failed. A slow device could not ask for its progress, took its node for dead with 98% sent, and sent its body to another.

**Cause.** The server stopped accepting when the drain began.

**Fix.** It serves new connections until the requests that were in flight have ended. The aggregator already refused new uploads while it drains.

**A regression,** which a model-run test of the fix found: nginx sends a request to the node with the fewest connections, and a draining one now answered 503 at once instead of refusing.
So it got nearly every check-in, and 16 of 20 submissions failed. Any unready node could do that. The sample configuration now takes a 503 to those paths for a failure,
and a draining node serves finished rounds. Naming the open round while draining was rejected by reasoning: a phone without a load balancer would then send a body there.

**Cost.** A download that starts during the drain can prolong it, up to the same 60 s. The listener is closed while only such requests remain.

**Tests.** `shutdown_closes_idle_connections_and_serves_until_requests_in_flight_end` and `a_draining_node_finishes_uploads_in_flight_and_serves_results`. nginx is not in the test suite. On real processes, the slow device got its receipt after 20 s for one body, against 39 s for two.
Both tests fail without the fix.

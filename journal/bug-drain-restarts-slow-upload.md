# A drain closed the listener at once

**Found** by two model-run tests. After SIGTERM, `/healthz` failed. A slow device could not ask for its progress, took its node for dead with 98% sent, and sent its body to another.

**Cause.** The server stopped accepting when the drain began.

**Fix.** It serves new connections until the requests that were in flight have ended. The aggregator already refused new uploads while it drains.

**Cost.** A download that starts during the drain can prolong it, up to the same 60 s. The listener is closed while only such requests remain.

**Test.** `shutdown_closes_idle_connections_and_serves_until_requests_in_flight_end`. On real processes, the slow device got its receipt after 20 s for one body, against 39 s for two.

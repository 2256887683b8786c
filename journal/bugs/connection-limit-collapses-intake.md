# At the limit of connections, reconnections keep intake low (open)

**Found by.** A model-run test on separate machines, which raised the load until the service failed: [run D11](../zones-at-scale.md).

**How it showed.** With 800,000 phones a round and a zone cut off, intake fell to about 1,000 of 3,700 uploads a second. The aggregators were at `max_connections`, and still held 18,000 sockets or more a minute after the deadline. The run was stopped, so its sums are not confirmed.

**Cause.** Not proven. In earlier runs at 400,000 phones, the same state began when the aggregators reached that limit: new connections got no answer, so clients timed out and opened more. [Fewer hedges and retries](../retry-load.md) keep that load below the limit, but do not end the state once it is reached.

**Fix.** None yet. A low `max_connections` on one host may reproduce it.

**Test.** None.

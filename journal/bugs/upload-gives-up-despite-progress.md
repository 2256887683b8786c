# An upload gave up despite its progress

**Found by.** A model-run test of the clients.

**Symptom.** After one 503, an upload advanced for longer than its timeout, was reset once at 12 of 14 MB, and failed instead of resuming.

**Cause.** Only a lookup that reported a longer prefix counted as progress, and the timeout was judged before that lookup.

**Fix.** A send whose body advanced for 2 s or more restarts the timeout. One more lookup, the first idea, would still have failed if the link was down for that one request, or
the prefix's holder had died. Counting any taken byte would let socket buffers keep a hopeless upload alive.

**Cost.** An upload whose slow sends are all lost now ends at its budget of ten bodies, or at the round's close.

**Test.** `a_send_that_advances_restarts_the_outage_timeout` in the client's `outages.rs` failed before the fix. The script that first showed it passed on real processes, with and without its control, and was then deleted.

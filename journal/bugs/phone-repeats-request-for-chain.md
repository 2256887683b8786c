# One reply made a phone request the chain without end

**Found by.** The test that replaces each reply with each error code.

**How it showed.** An aggregator answered every request with `untrusted_receipt_key`. The phone requested `/epochs` from it in a loop, without a pause or another URL.

**Cause.** That code suggests a new epoch, and only a successful request for the chain counted as made.

**Fix.** A failed request counts too, so its error moves the transfer to the next URL.

**Cost.** None.

**Test.** `a_job_saves_its_update_whichever_reply_one_aggregator_replaces`.

# One aggregator with an untrusted receipt key stopped a client

A model-run test of the clients found it.

**How it showed.** One of three aggregators had missed its restart after a key rotation. 15 of 40 devices were told to install the trust file that they had.

**Cause.** The new check of the announced receipt key came after the failover loop, and the URL stayed preferred. No release had this.

**Fix.** The Rust and the mobile client ask the next URL for the open round. They report the key only once every URL has had its turn.

**Test.** `one_aggregator_with_a_trusted_receipt_key_suffices` and `an_untrusted_receipt_key_is_accepted_as_the_answer_only_from_the_last_url` fail without the fix.

**Cost.** A device with an outdated trust file makes one request for each URL.

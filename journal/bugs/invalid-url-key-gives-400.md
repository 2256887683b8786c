# A wrong URL key with `%ff` in the path got 400 instead of 404

**Found by.** A model-run test of unusual requests, which noted it as a lead.

**Cause.** The check of the key first decoded all parameters of the path, and reported a failure of that as a bad request. The right key got the same reply, so nothing leaked.

**Fix.** The check compares the path's segment as it was sent, before anything is decoded.

**Test.** `client_without_the_url_key_gets_no_result_or_receipt_and_cannot_learn_the_key` has that key. Without the fix, the same request to a real aggregator got 400.

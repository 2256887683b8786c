# A closed round served its model under a wrong digest

A model suspected it from the code, and a model-run test confirmed it on real processes.

**How it showed.** After a round's close, a download with a digest that differed in its last 32 bits got the round's model, marked as immutable. Clients verify
the digest, so none used it.

**Cause.** A model's directory has only 224 bits of its digest, and only rounds that had not closed were compared with the ledger.

**Fix.** The node hashes the file that it has read, and compares the whole digest.

**Test.** `a_closed_round_serves_its_model_only_under_the_whole_digest` fails without the fix.

**Cost.** One more hash for each read from the stores. A round's cohort shares one read.

# In a recovered task, one bad URL ended a trainer at its start

**Found by.** A model-run test of the fixes for trainers.

**Symptom.** With one aggregator that reached no replica, 10 of 24 new trainers got a final `invalid_signature`. A URL of another task did the same.

**Cause.** A trainer fetches the epochs after `invalid_signature`, but read only the code of the first URL that had one.

**Fix.** It reads that of every URL. The other callers of `ClientError::code` look for codes that end an operation by themselves, or only choose how to leave a cache.

**Cost.** None.

**Test.** `another_url_s_error_hides_no_epoch_from_a_trainer` failed before the fix.

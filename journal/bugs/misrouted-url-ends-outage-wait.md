# One stale URL turned an outage into a refusal in Python

**Found by.** A model-run test of the documented trainer with a URL of another task.

**Symptom.** While the right aggregators were down, a call raised `RefusedError` with `not_found`, and the trainer exited.

**Cause.** The exception's class came from the first failure that a retry would not cure.

**Fix.** `not_found` yields to another URL's outage. The finder proposed that for every refusal, but one URL that is down for good would then hide an `invalid_credential` from all the others.

**Test.** `test_a_url_without_the_task_hides_no_outage`, which failed without the fix.

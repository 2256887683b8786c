# A phone never recovered from a reshape that a recovery had dropped

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** After a recovery from an earlier backup, a job trained 13 to 17 times for the dropped schema, and saved nothing.

**Cause.** The stored specs were fetched again only for a higher `spec_version`.

**Fix.** A phone also fetches them for a lower one, when a certified descriptor has another spec than they claim for its round, after three failed runs, and after a day.

**Cost.** One more request a day for a phone with stored specs.

**Test.** `a_job_drops_a_spec_that_the_service_lacks`.

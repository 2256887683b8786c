# A replica's memory opened a recorded export of an erased link

**Found** by a model's reading of the catch-up. An export was encrypted only to the transfer key, which lasts as long as the process.
Whoever recorded one, and later read that replica's memory, had the keys of every round since, although their outcomes should have erased them. An aggregator could even request an export to a replica that was not empty.

**Cause.** The generation already used a second key that is erased. The catch-up did not.

**Fix.** An export has the same two parts. The second key is signed with the recipient's voting key, exists only while it is empty, and is erased with the import.
The transfer key itself cannot be erased, since a later epoch needs it and only a start attests one.

**Test.** `export_needs_the_import_key_that_only_an_empty_replica_has`. No test reads an enclave's memory, so the leak was not shown on a process.
The test fails without the fix.

**Cost.** Version 5 of the enclave's calls and replies, and one more HPKE operation for each export.

# Rounds attested the old binary after an enclave upgrade

**Found by.** A model-run trial of the manual.

**Symptom.** After every replica had restarted with the new binary, the open round and the next seven still showed the old measurement. So a device that
trusted only the old binary submitted to the new one, and one that trusted only the new binary could not submit.

**Cause.** Announcements are fetched eight rounds ahead, and were replaced only if the trust file no longer listed their measurement.

**Fix.** Each aggregator already verifies every replica's identity every 2 s. After each probe, it fetches again the announcements that name another measurement. The descriptor, and so
every prepared upload and receipt, stays valid. The old announcement is served until the new one arrives.

Deleting the announcements in `migrate` would have missed `upgrade-enclave`, and would erase the ledger's evidence that the epoch has had a ratchet.

**Test.** `receipt_key_and_enclave_binary_change_during_a_round` now waits for the new measurement, and failed before the fix.

**Cost.** Up to eight calls from each aggregator for each upgraded replica. A device without the new trust file is refused at once, not within eight rounds.

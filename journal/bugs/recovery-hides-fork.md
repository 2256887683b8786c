# A recovery hid a second outcome from the device that had seen the first

**Found** by a model's reading of the client, and reproduced against a mock service. A device verified round 1. The service was [reverted](memory-image-publishes-twice.md), decided round 1 again and was recovered.
The device then accepted the second outcome.

**Cause.** Outcomes were compared with the witness only in the latest epoch, so that an old one cannot keep a device from uploading.

**Fix.** A fetched outcome is also compared with a witnessed one of an ended epoch. Uploads still ignore that one.

**Test.** `a_recovery_hides_no_second_outcome_of_the_witnessed_round`.

**Cost.** None. The comparison ends when an outcome of the new epoch replaces the witnessed one.

# A device on a snapshot sends one update into two rounds (open)

**Found by.** A model's reading of the threat model.

**How it shows.** A device uploads in round 1. Its disk returns to a snapshot, and the app restarts. The same update then gets a receipt in round 2, and any privacy budget is spent again.

**Why the device cannot fix it.** Each of its local inputs equals that of a run in which it never uploaded, and in that run it must upload. [The earlier analysis](values-leak-across-rounds.md#a-device-that-restarts-on-a-snapshot) has the local options.
Only the service remembers the first upload, so a second search looked there.

| Option | Why it was not built |
|---|---|
| The device asks an aggregator for its last round | It would pass the test, and keep no promise. The aggregator is who reads the two sums, and it can answer "none" |
| The device checks the certified member list of every round since its last witness | Lists are unsorted, so absence takes the whole list of 40,000 entries for each round that selected the device. They also expire, after a day by default |
| Each entry signs the device's upload count, and the replicas refuse a count twice | This would work. It changes the upload format, and earlier apps send no count. Counts for 3 million devices need 60 MB, so the replicas would hold only the root of a tree, and verify an update of it for every member |

So no fix exists within the present upload format, which apps in the field must keep.

**Test.** The expected failure `test_an_update_joins_one_round_after_a_revert_of_its_device` in `tests/system/test_known_issues.py`.

# Zero updates filled the floor, and a sum was one device's update

**Found by.** A model-run test of the clients.

**How it showed.** 1,000 devices with deterministic training got the same model in two rounds, without noise. In the second they sent zero in place of their repeated change, so its mean was the update of the one new device.

**Cause.** The guide's sample and the phone's job sent zero after `UpdateReused`, so that absence would not reveal the repetition. Such a member counts towards `min_member_count` and hides nothing.

**Fix.** Without noise, both stay out of that round, and the job also does for a change of weight 0. It reports `Skipped`, and does not train for the round again. Skipping every round with a model that the device has used would hide the repetition too, but would idle devices with random training whenever a model repeats.

**Cost.** The service can see that a device with a reservation did not upload, and a round of repeated changes is aborted, which could [stall a fleet](aborted-round-stalls-deterministic-fleet.md). The servers cannot recognize a zero update, so apps that send one themselves, or have the job of 0.5.0, still fill the floor until they are updated.

**Test.** `without_noise_a_repeated_or_weightless_change_does_not_count_towards_the_floor` and `test_the_manual_s_device_sends_no_zero_update_in_place_of_a_repeated_one`.

# Flower nodes without data filled the floor

**Found by.** A model-run test of the fix of [zero updates](zero-updates-expose-new-device.md).

**How it showed.** Without noise, 998 devices with data and two nodes that replied with `num-examples` 0 gave a published round of 1,000 members, with the total weight 998.

**Cause.** That fix covered the guide's sample and the phone's job. `OnesumMod` still uploaded the zero update for such a reply.

**Fix.** Without noise, the weight 0 fails the node's train message, and nothing is uploaded.

**Cost.** The server sees that the node failed. Callers of `Schema.encode` and `submit` can still send a zero update themselves.

**Test.** `test_without_noise_a_node_of_weight_zero_is_no_member`. `test_a_negative_weight_does_not_end_the_run` now gets its negative total from two false updates among nodes of weight 1.

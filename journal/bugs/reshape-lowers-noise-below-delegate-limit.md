# A reshape lowered the noise below the delegate's limit

**Found by.** A model-run test of tasks.

**How it showed.** A task's noise was sized for 20,000 members. `task reshape --min-member-count 1000` succeeded, and the published sum had a noise multiplier of 0.24 instead of 1.

**Cause.** The aggregator compared the schema with the spec only if the request carried the schema. Replicas compare only the spec's stated noise, and `submit` did not compare the round's floor with the schema's.

**Fix.** The aggregator checks every new spec against its schema, sent or stored. Aggregators are untrusted, so a device also refuses a round whose floor is below that of its noise, or whose spec states more noise than its schema has.

**Cost.** A reshape reads the stored schema. A task that already has such a floor gets no uploads from updated devices, until a reshape restores it.

**Test.** `test_no_reshape_lowers_the_noise_of_a_sum` and `a_task_whose_floor_is_below_that_of_the_noise_is_refused`.

# The privacy report omitted a stopped trainer's last rounds

**Found by.** A model-run test of training, on real processes.

**How it showed.** Devices joined the three rounds that a stopped trainer had published ahead. They had spent an epsilon of 2.66, and the report said 1.28.

**Cause.** The report read only the recorded steps.

**Fix.** Each round from the next to record up to the last in `published/` counts against every device. The trainer now keeps such a file until its round is recorded, and not only until it has closed.

**Cost.** The report of a running trainer includes the rounds that it has published ahead.

**Test.** `a_round_that_has_a_model_and_no_step_is_unlisted` in `onesum-training`.

# One false check-in stopped a phone's job for good

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** An aggregator once added 10^15 to the rounds of a check-in. The job then waited for that round at honest aggregators, and reported nothing.

**Cause.** The unsigned selection was stored, and any later round that a schedule did not list counted as about to be announced.

**Fix.** `Schedule::check_selection` refuses a round that is 16 or more after the open one. The job skips it, and `wait_for_upload_time` fails. The time to an upload is at most 6 hours, since false times could also postpone the next run for years.

**Cost.** None.

**Test.** `a_selection_that_a_check_in_invented_is_skipped` and `the_wait_for_a_round_that_a_check_in_invented_ends`.

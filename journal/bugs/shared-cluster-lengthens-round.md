# A Python test depended on the files that ran before it

**Found by.** A model-run test of the bindings, with three workers.

**How it showed.** `test_a_repeated_submission_returns_the_same_receipt` failed once, and passed alone. It fails each time that it follows a test which closes a round: the duration is then 7,200 s instead of 3,600.

**Cause.** The tests of one worker share a cluster, and a close gives a round's remaining time to the next. Which files precede this one depends on the workers' timing.

**Fix.** The same assertion is now `test_the_open_round_has_the_duration_of_its_task`, on a cluster of its own. The product did not change.

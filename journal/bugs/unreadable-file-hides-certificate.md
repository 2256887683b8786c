# One unreadable file hid a round's intact certificate

**Found by.** A model's reading of `select_certificate`, and then the test below.

**How it showed.** A round can have several certificate files, with other voters or of a forked epoch. If the first was corrupt on every store, the round answered `outcome_lost`.

**Cause.** The search ended at the first error.

**Fix.** It reads every file, and reports an error only if none is the task's certificate. A store's outage takes precedence over a loss, which is final. That costs nothing.

**Test.** `an_unreadable_file_hides_no_other_certificate_of_its_round` in the aggregator's `tests/results.rs`.

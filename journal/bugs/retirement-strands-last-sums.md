# A trainer could not apply a retired task's last sums

**Found by.** A model-run test of training, on real processes.

**How it showed.** A trainer that restarted after the task's last round raised `TaskRetiredError` at every start, although that round's sum was available.

**Cause.** The trainer fetched the schedule and published before it recorded a round, and a retired task refuses both.

**Fix.** It records the rounds up to the catalogue's last one, and then ends its iteration. `run` raises `TaskRetiredError` if it has too few sums. Any other failure to publish, apart from an outage, is raised only once every final round is recorded.

**Cost.** None.

**Test.** `tests/system/test_trainer_kills.py`.

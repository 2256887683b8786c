# A directory named `.restart` restarted its node

**Found by.** `test_an_interrupted_update_of_addresses_restarts_the_aggregator_when_repeated`, which failed in two of four runs.

**How it showed.** The repeated `update-host` reported no restart of the first aggregator.

**Cause.** The test makes the first update fail with a directory in place of the request file. The node took any new entry of that name for a request, so it was already restarting when the update was repeated.

**Fix.** Only a regular file is a request.

**Cost.** None.

**Test.** That test, unchanged, in `tests/system/test_host_changes.py`.

# A halt that needed `recover` showed only as unavailable replicas

**Found by.** A model-run test of the service.

**Symptom.** Replicas lost their state in turn. All four ran and none voted, and the status advised nothing but a restart.

**Cause.** Readiness counted empty replicas, but not those that awaited an admission which no peer could give.

**Fix.** It counts those too, once every replica answers. The message names `predecessor.stopped` and `onesum recover`. This came with [the rule for two replacements](two-replacements-release-twice.md).

**Test.** `two_replicas_on_new_hosts_vote_once_an_old_process_is_declared_stopped` waits for that message. The finder's script fails on dcf348c, and passes now.
The test fails without the fix.

**Cost.** None.

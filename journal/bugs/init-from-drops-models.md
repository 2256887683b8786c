# `has_models` was lost, or changed only in part

**Found by.** Model-run tests of the deployment procedures and of the service.

**Symptom.** `init --from` a 0.2.0 task with models silently created one without. After `migrate --no-models`, rounds that already had a model refused every update.

**Cause.** `init` read the missing key of an old trust file as "use the default". `migrate` changed the trust file, but an assignment in the ledger takes precedence.

**Fix.** `init --from` a 0.2.0 task requires `--models` or `--no-models`. `migrate --no-models` refuses while an unclosed round has a model, and names the last one.
Deleting the assignments was rejected: members have signed them, and the replicas' ledger mark would restore them.

**Tests.** `successor_of_an_unmigrated_task_must_state_whether_it_has_models` and `models_cannot_be_turned_off_while_an_unclosed_round_has_one` failed before the fix.

**Cost.** Up to 65 assigned rounds must close first.

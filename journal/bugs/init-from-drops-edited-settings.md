# `init --from` took the round settings of the first `init`

**Found by.** A model-run test of the manual's procedures.

**Symptom.** The new task kept 480 results instead of the 10,000 in the old aggregators' configs, and had rounds of another length.

**Cause.** It read `authority/deployment.toml`, which an edit does not change. The [earlier fix](recover-uses-initial-duration.md) had missed this command.

**Fix.** It reads an aggregator's config, as `add-aggregator` does. The configs of separate hosts are not in `DIR`, so the manual says to repeat their edits.

**Test.** `task_from_an_earlier_deployment_has_its_edited_round_settings`.

**Cost.** None.

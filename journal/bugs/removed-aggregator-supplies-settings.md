# `add-aggregator` and `init --from` copied a removed aggregator's settings

**Found by.** A model-run test that chained two documented procedures.

**Symptom.** After aggregator-0 was removed and the others' configs were edited, a new task got `retained_rounds = 480` instead of 5,000.

**Cause.** Both took the first aggregator whose config file exists. A removal only edits `nodes.toml`.

**Fix.** They skip an aggregator that its host's `nodes.toml` no longer lists.

**Test.** `removed_aggregator_supplies_no_settings`, which fails with the programs of 650c5a4.

# `migrate` missed a ledger under another key prefix

**Found by.** A model-run test of upgrades.

**Symptom.** On separate hosts, `migrate` succeeded, and every aggregator then asked for `migrate`.

**Cause.** It took the empty default prefix for an empty ledger.

**Fix.** On separate hosts it refuses an empty ledger before any write, and names the setting.

**Test.** `a_key_prefix_without_a_ledger_is_refused_on_separate_hosts` failed before the fix.

**Cost.** A task on separate hosts must have run before its upgrade.

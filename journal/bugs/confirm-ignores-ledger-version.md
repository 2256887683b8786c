# `onesum confirm` ran on an unmigrated deployment

**Found** by a model-run test of upgrades. The command called the replicas, and did not name `onesum migrate`.

**Cause.** It never read the schedule record, which has the ledger's version.

**Fix.** It reads the head first, like every other command.

**Test.** `assert_commands_are_refused` in the migration tests.

**Cost.** One read of the ledger.

The wait's record and a round's refusal list also share the magic `1SLX`. Neither is read as the other: one is decoded only from `head/replicas/unconfirmed`, and the other only under `refusals/`.
Their payloads have 16 + 32n and 4 + 18n bytes for the same leading count n, so neither would decode either. The magic stays.

# An aggregator could make the replicas run a retired binary

**Found by.** A model-run test of keys and upgrades.

**How it showed.** After a binary was staged and withdrawn, all four launchers activated it at the request of an aggregator's certificate.

**Cause.** A launcher checked only its host's trust file, which no retirement reaches.

**Fix.** It also requires the measurement in its replica's certified roster. `--activate` and `replace-replica` require it in the authority's stored chain. A start is not refused, since a replica that was down during an upgrade has an old roster.

**Cost.** A replica that has not yet got the retirement's link still accepts the binary.

**Test.** `test_an_aggregator_activates_no_retired_binary`.

# Without zones, HAProxy sent joined aggregators no uploads

**Found by.** A model-run test of the shipped load balancers and manifests.

**How it showed.** The three permanent aggregators took all 200 uploads.

**Cause.** Unset zone variables are equal, so every permanent aggregator was in the preferred backends.

**Fix.** Those conditions also require `ONESUM_ZONE`.

**Cost.** None.

**Test.** `test_haproxy_without_zones_uses_a_joined_aggregator`.

# The shipped cache refused the catalogue and every schema

**Found by.** A model-run test of the shipped load balancers and manifests.

**How it showed.** Each new client of a named task got nginx's own 404 twice, and then asked an aggregator.

**Cause.** deploy/nginx-cache.conf was older than the catalogue.

**Fix.** A catalogue entry is cached like a check-in, and a schema like a model.

**Cost.** None.

**Test.** `test_the_cache_serves_the_catalogue_and_schemas`.

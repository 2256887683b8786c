# With a bucket, no separate host could move

**Found by.** A model-run test of the operator's commands.

**How it showed.** `add-store`, `move-host` and `replace-host --address` failed with "no [[buckets]] table".

**Cause.** A change of the map must reach a store, and the authority's commands had no way to get a bucket's credentials.

**Fix.** `authority/deployment.toml` takes `[[buckets]]` tables, and the three commands name that file before they change anything.

**Cost.** The operator copies the table and its secret to the authority's directory.

**Test.** `test_a_bucket_outlasts_the_host_of_the_store_node_with_its_name`.

# `move-host --hosts` ignored zones

**Found by.** A model-run test of storage faults.

**How it showed.** After a rebuild whose hosts file grouped the stores differently, the status promised to survive any zone. The loss of one dropped over 1,000 receipts.

**Cause.** `Topology::move_hosts` copied only the address, so both copies of a checkpoint could be in one real zone.

**Fix.** The file's zones reach the deployment file, each aggregator's config and storage plan, and so the new cluster map. A file that omits a declared zone is refused. `move-host NAME` and `replace-host` take `--zone`, and `move-host` prints which losses the deployment survives.

**Cost.** A host's list of addresses has zones, which replace those that an operator has edited in a config or a plan.

**Test.** `test_a_rebuild_takes_the_zones_of_the_hosts_file`.

# `migrate` said "up to date" while no replica could serve

**Found by.** A model-run test of the upgrade procedures.

**Symptom.** A replica's directory came back from a backup with its old binary. The launcher named `onesum migrate`, which wrote nothing. And `migrate` and `upgrade-enclave --activate` took the enclave of 1004ca0,
whose replicas every aggregator then refused.

**Cause.** `migrate` went by the deployment file alone. A binary counted as compatible by its release number, but the calls had changed within 0.4.0.

**Fix.** A binary names the version of its calls beside its release, and every reader requires both. `migrate` replaces the binaries if any that it can see is incompatible.

The first plan let the unmarked binary of 650c5a4 run on, since it has today's calls. Nothing tells it from that of 1004ca0, so the deployment file got version 4 instead.

**Cost.** A deployment of 650c5a4 needs a stop and `migrate`.

**Test.** `enclave_binary_of_an_earlier_build_is_not_pinned_and_migrate_replaces_it`, which fails with the programs of 650c5a4.

## Separate hosts

A reading of that fix showed that `migrate` sees no binary on another host, and still said only "up to date". It cannot ask either: the launcher has exited, and every node must be stopped.
It now names the two `upgrade-enclave` commands that write a replica's binary and trust file again, as `the_commands_that_migrate_names_write_the_files_of_a_restored_replica_again` checks.

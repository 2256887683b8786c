# Two stores on one host lost a round with that host

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** `add-store` accepted a host that had a store. One checkpoint in six then had both copies there, and the loss of that host
destroyed over 1,000 receipted updates.

**Cause.** Machines were compared only for enclave replicas.

**Fix.** On separate hosts, `init` and `add-store` refuse a second store on a machine, unless the first is removed. `init` also refuses a
second etcd member.

**Test.** `hosts::invalid_hosts_files_write_nothing` and `each_host_runs_from_its_own_directory_and_a_new_one_joins`.

**Cost.** A host cannot run a store per disk. Existing deployments are not checked.

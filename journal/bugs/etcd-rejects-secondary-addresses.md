# Hosts with a secondary address never started

**Found by.** A model-run test of separate hosts in network namespaces.

**Symptom.** The etcd members refused each other, and `/readyz` blamed the replicas.

**Cause.** etcd compares a peer's source address with its certificate, and the kernel sends from the primary address. Readiness reported the missing ratchet before the ledger, without which none is generated.

**Fix.** A new `etcd.yaml` turns that comparison off, and requires the [peers' common name](etcd-certificate-has-every-role.md) instead. Readiness names the ledger while it has never been read.

etcd 3.4 has a flag for this, but ignores flags beside a config file, and the documented key came only with 3.6. The file is decoded straight into etcd's own structure, so the field names work.
That ran with 3.4.23 and 3.4.16; for 3.5 and 3.6 it rests on their source. A list of source addresses in `hosts.toml` would have been a new option that breaks when an address moves.

`migrate` keeps an existing `etcd.yaml`: a deployment with this fault never started, so it has nothing to migrate.

**Tests.** `reproductions/deploy/etcd-rejects-secondary-addresses.py` and `a_first_start_without_the_ledger_names_the_ledger`.
The latter fails without its part of the fix.

**Cost.** A member's stolen key now works from any address that reaches the peer port.

# An etcd member's certificate opened replicas and stores

**Found by.** A review, and then a model-run test of eight identities at five endpoints.

**Symptom.** `peer.pem` could call a replica and delete a blob. An aggregator's certificate passed at etcd's peer port.

**Cause.** One authority signs all, and a server checked only that a certificate permits client use.

**Fix.** onesum's servers refuse a client certificate that is also valid for a server. Only etcd's are, so this protects existing deployments without a new certificate.
A separate authority for etcd was the first plan, and would have protected only new ones.

New peer certificates also have their own common name, which the peer port requires. An existing `etcd.yaml` still admits an aggregator on the same host there, which can already write the whole ledger.

**Tests.** `reproductions/service/etcd-certificate-has-every-role.py`, and `mutual_tls_accepts_only_client_certificates_of_its_authority`.
Both tests fail without the fix.

**Cost.** One more chain check in each handshake between nodes. A certificate of the operator's own with both usages must be replaced.

# `revoke-node` missed a migrated node's earlier certificate

**Found by.** A model-run test of keys and upgrades.

**How it showed.** After the first step of a rotation, the command succeeded, but the store and etcd still accepted the node's certificate from 0.4.0.

**Cause.** It required only that some certificate of the node was recorded. Any one `--certificate` also satisfied it, although an aggregator has two.

**Fix.** On separate hosts, while an authority of 0.4.0 or earlier is unretired, the command needs as many certificates without cross certificates as the node's role has. The error names `--retire`.

**Cost.** That also applies to a node that was added after the migration, which the records cannot tell apart.

**Test.** `test_a_revocation_needs_the_certificates_of_an_unretired_earlier_release`.

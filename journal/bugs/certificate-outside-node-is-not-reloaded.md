# A certificate outside the node's directory was never reloaded

**Found by.** A model-run test of the shipped load balancers and manifests.

**How it showed.** After a renewal that moved a link, an aggregator and an enrolment server logged `Permission denied`, and kept the old certificate.

**Cause.** A Landlock rule for a file belongs to its inode.

**Fix.** The node may also read the directory of each TLS file, and that of its link's target, unless that is in the host's directory or contains it, or is [not dedicated to certificates](certificate-directory-exposes-authority.md).

**Cost.** A compromised node can read the other files in those directories. A certificate in a directory above the host's still needs a restart.

**Test.** `test_a_certificate_outside_the_nodes_directory_is_reloaded`.

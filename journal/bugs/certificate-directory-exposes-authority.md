# A certificate's directory gave an aggregator the authority's keys

**Found by.** A model-run test of this release's fixes.

**How it showed.** An aggregator whose certificate was in the deployment's directory read a private key in `authority/`.

**Cause.** The fix that reloads certificates added a Landlock rule for the certificate's directory, and a rule covers every subdirectory.

**Fix.** A directory gets no rule if it has a subdirectory, a `platform.key` or a `deployment.toml`, and the node logs a warning. The `..` directories of a Kubernetes volume do not count.

**Cost.** A renewal in such a directory needs a restart. The check runs at the start, so a node can read what is put in a permitted directory later.

**Test.** `test_a_certificates_directory_exposes_no_secret`.

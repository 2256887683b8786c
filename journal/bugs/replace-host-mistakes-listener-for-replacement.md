# `replace-host` took any listener for its own new host

**Found by.** A model-run test of this release's fixes.

**How it showed.** For a host that had been replaced before, with a listener at the new address, the command reported a revocation. It had revoked nothing and written no files.

**Cause.** The fix that lets the command be repeated took any revoked certificate of the node as proof of an interrupted call.

**Fix.** Once it has revoked the certificates and written the files, the command records the old and new address in the authority's directory, and it deletes the record at the end. Without a matching record, a listener is an error.

**Cost.** One temporary file in the authority's directory.

**Test.** `test_another_listener_does_not_count_as_a_replacement`.

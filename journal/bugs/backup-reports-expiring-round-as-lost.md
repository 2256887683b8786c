# `backup` reported a round that expired during its copy as lost

**Found by** a model-run test of the operator's tools, in about 20 of 132 backups.

**How it showed.** The command and its manifest called the oldest round lost from every store. With one store down, it failed before it wrote the manifest, and so saved no revocation.

**Cause.** A result was listed, deleted by maintenance, and then read. The boundary was read again after the copy, but a missing file still marked its round, and any other error had already ended the command.

**Fix.** When a result cannot be read, the copy asks the ledger whether its round has expired, and skips it if so.

**Rejected.** Collecting all errors until the end, which would wait for a timeout per file while the stores hang.

**Test.** `a_backup_skips_a_result_that_expires_during_its_copy` in the aggregator's `tests/retention.rs`.

**Cost.** One ledger read for each unreadable result.

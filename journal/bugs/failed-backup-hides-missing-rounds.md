# After a failed backup, `restore` reported rounds that the backup did not hold

**Found by.** A model-run test of backups after a loss of the stores.

**Symptom.** `restore` printed "last round: 3" for a backup that held rounds 2 and 3 only as one certificate.

**Cause.** A backup saves the latest certificate first, and its manifest last. The check of completeness ended at the manifest's round, but the report took the last of all certificates.

**Fix.** Both end at the manifest's round. The later certificate is still restored, and still counts as a witness.
Checking up to it instead would fail the restore of a good backup during which a round had ended.

**Test.** `restore_reports_no_round_of_a_failed_backup`.

**Cost.** None.

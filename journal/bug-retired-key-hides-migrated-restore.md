# Retired key hides migrated restore

**Found by.** A model-run test of an earlier fix. It is open, and no fix has been tried.

**Symptom.** If the ledger is restored and the receipt key is retired in the round that spans an upgrade, its sum can omit a receipted update.

**Cause.** Retired keys are known only from ledger marks, and those of earlier releases name none.

**Fix to try.** Have `migrate` record the trust file's receipt keys for the first mark.

**Test.** The expected failure in `crates/onesum/tests/service/migration/release_0_2.rs`.

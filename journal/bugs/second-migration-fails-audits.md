# After a return to 0.5.0, the next migration left its last rounds unauditable

**Found by.** A model-run test of the upgrade from 0.5.0, on real processes. No release had the bug.

**Symptom.** `migrate` was killed after its roster change. Release 0.5.0 took the deployment back and served more than eight rounds. After a second `migrate`, the audits of up to 20 of those rounds failed for their missing commitments, and so did `repair`.

**Cause.** An audit excuses a round of 0.5.0 by the later link that adds a binary. The roster already had the binary, so the second call added no link.

**Fix.** The command decides its link without the ledger, so an unmigrated ledger has that link only if 0.5.0 has run since. The command then adds another measurement: the digest of a text that names the ledger's last link. No binary has it, a repeated call derives the same one, and `upgrade-enclave --retire` removes it.

**Rejected.** A new kind of link would change a signed format. Removing and adding the binary takes two links, between which no replica of this release could vote.

**Test.** `a_migration_after_a_return_to_the_old_release_adds_another_measurement` in `crates/onesum/tests/service/migration/release_0_5.rs`.

# `repair` on a lost ledger skipped certificates

**Found by.** A model-run test of the operator's procedures, on real processes.

**How it showed.** The ledger and two stores were emptied. `repair` approved a replacement while the certificate of round 1,000,001 had one
copy.

**Cause.** An empty ledger was read as round 1, and the ledger alone bounded the check.

**Fix.** `repair` fails on an empty ledger. It checks up to the latest round of the ledger or of the stores.

**Test.** `absence::repair_approves_no_replacement_without_a_second_copy_or_a_ledger`.
It fails only without the refusal. `repair_copies_the_certificates_that_a_restored_ledger_lacks` fails without the stores' bound.

**Cost.** One more listing.

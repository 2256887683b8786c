# A reshape of a migrated task locked out new clients

**Found by.** A model-run test of the clients.

**How it showed.** After a migration from 0.4.0 and a reshape of `default`, a client without the migration's link failed each check-in, and refused a valid update for its dimension.

**Cause.** [Its task ignored the catalogue's specs](verify-rejects-migrated-reshaped-bundle.md), and neither error made it fetch the chain.

**Fix.** The same change: the specs apply without the link, on phones too.

**Cost.** None. Clients of 0.5.0 keep this bug until a certificate has made them fetch the chain.

**Test.** `a_trust_file_from_before_the_migration_follows_a_reshape`.

# `init --from` reverted a reshaped task to its first options

**Found by.** A model-run test of keys and upgrades.

**How it showed.** After a reshape of `default` to a floor of 5,000, a selection rate of 0.25 and a norm bound, the new deployment had a floor of 1,000, a rate of 1 and no bound.

**Cause.** The command read the trust file, which keeps the first spec.

**Fix.** It reads the latest spec from the ledger. If the ledger of a deployment that has run does not answer, the command fails unless it is given the floor and the selection rate. A copy in the authority's directory would not do, since a delegate can reshape from another machine.

**Cost.** `init --from` needs the earlier ledger, or those options.

**Test.** `test_init_from_takes_the_latest_spec`.

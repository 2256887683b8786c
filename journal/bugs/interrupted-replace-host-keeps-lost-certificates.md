# An interrupted `replace-host` could not be repeated, and the policy kept the lost certificates

**Found by.** A model-run test of the operator's tools, on real processes.

**How it showed.** The command was interrupted while it waited for etcd's restarts. The repetition advised emptying the healthy new host, and the policy never got the revocation.

**Cause.** The command deleted its record before it published the policy, and refused a running host at the old address before it read that record.

**Fix.** It reads the record first, and deletes it last. With the record, a host that runs at the new address is the replacement.

**The same mistake.** A repeated `remove-aggregator` did not know the name, and now publishes the revocation if the policy lacks it. A repeated `task` command was refused before it wrote its history, and now writes that first.

**Test.** `test_a_replacement_at_the_same_address_is_repeated_while_the_new_host_runs`, `test_a_removal_that_ends_before_its_revocation_is_repeated` and `test_a_repeated_change_writes_the_history_that_the_first_did_not`.

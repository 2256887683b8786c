# `replace-host` without `--address` delivered an interrupted call's address

**Found by.** A model-run test of this release's fixes.

**How it showed.** Every host got the wrong address, the new etcd member exited, and the command kept waiting.

**Cause.** Only a call with `--address` wrote the lists of addresses, so the first call's lists stayed in the updates.

**Fix.** A call that finds the record of an unfinished replacement writes the lists too.

**Cost.** A repeated call also needs updates of the other aggregators' and etcd members' hosts.

**Test.** `test_a_replacement_without_an_address_withdraws_an_earlier_one`.

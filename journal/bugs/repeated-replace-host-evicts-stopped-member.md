# A repeated `replace-host` left a stopped host without a working etcd member

**Found by.** A model-run test of the changes to etcd's members, on real processes.

**How it showed.** The command was interrupted, the new host joined and was then stopped, and the command was repeated. In 4 of 4 runs the member could no longer start. In two of them the command exited with 0.

**Cause.** The command takes a listening port as its evidence that the replacement has started. Otherwise it replaces the member again, but the host kept the data of the removed one.

**Fix.** The host's files name the new member's id, and `onesum etcd` deletes data that it wrote under another id. The command ends only once that member has joined.

**Rejected.** Keeping every member at the new address, which breaks the repetition after a second loss of that host. A random value in place of the id: a repetition that keeps an unstarted member would then erase its data after it has joined.

**Cost.** The stopped member fetches the ledger again.

**Test.** `test_a_repeated_replacement_gives_a_stopped_host_a_working_member`.

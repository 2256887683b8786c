# A repeated `replace-host` evicts the etcd member of a stopped host (open)

**Found by.** A model-run test of the changes to etcd's members, on real processes.

**How it showed.** The command was interrupted, the new host joined and was then stopped, and the command was repeated. In 4 of 4 runs the member could no longer start. In two of them the command exited with 0.

**Cause.** The command takes a listening port as its evidence that the replacement has started. Otherwise it replaces the member again, but the host keeps the data of the removed one.

**Fix.** None yet. Keeping every member at the new address would break the repetition after a second loss of that host, which the command cannot tell from a stop. So the host must discard a removed member's data when it gets new files.

**Test.** The expected failure `test_a_repeated_replacement_keeps_the_member_of_a_stopped_host`.

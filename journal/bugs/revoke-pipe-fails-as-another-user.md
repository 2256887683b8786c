# `revoke --file -` failed as another user

**Found by.** A model-run test of the operator's commands.

**Symptom.** The documented pipe ended with `cannot read /dev/stdin: Permission denied` when `revoke` ran as the aggregator's user.

**Cause.** The command opened `/dev/stdin` again, which checks the pipe's owner.

**Fix.** It reads the inherited descriptor. No other command opens that path.

**Test.** `revoke_reads_a_standard_input_that_it_cannot_open_again` failed before the fix. It uses a socket, which needs no second user.

**Cost.** None.

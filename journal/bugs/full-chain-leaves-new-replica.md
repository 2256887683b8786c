# `replace-replica` on a full chain wrote and started a node before it refused

**Found by.** A reading of the command.

**Cause.** The chain's size was checked only when the owners signed, after the new replica was in its host's manifest.

**Fix.** The command checks the size before it writes a new replica.

**Test.** The admin's `tests/commands/chain_limit.rs` shows that this check agrees with the signature's. No test runs the command on a full chain, which takes minutes to build on real processes.

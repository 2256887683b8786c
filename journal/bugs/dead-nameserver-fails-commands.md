# A silent first nameserver still failed the operator's commands

**Found by.** A model-run test of [the shared resolver](dead-nameserver-stops-service.md).

**Symptom.** `revoke`, `backup`, `repair` and `confirm` failed every time.

**Cause.** The resolver helps a caller that tries again. A command is a new process, and makes each call once.

**Fix.** A command first waits for the names of all replicas and stores. `onesum status` uses the devices' client, and gets past the nameserver with `--retry-seconds`, whose default there is 0.

**Test.** `reproductions/recovery/dead-nameserver-stops-service.py` now also runs two commands.
The test fails without the fix.

**Cost.** A command waits for the slowest lookup, even that of a node which it could do without.

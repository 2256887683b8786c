# The side-by-side upgrade dropped every revocation

**Found by.** A model-run test of the upgrade procedures.

**Symptom.** `revoke --list | revoke --file -` printed "devices revoked: 0" and exited with 0, and a revoked device joined the new task.

**Cause.** The new program cannot list an unmigrated ledger, and a pipeline has its last command's exit code.

**Fix.** The manual joins the two commands with `&&`, and has the old program run the commands on the old task. Reading old ledgers in `revoke --list` would not have helped `close` and `backup`, which that task needs too.

**Test.** None in CI, which builds no earlier release. The finder's control is the new procedure.

**Cost.** None.

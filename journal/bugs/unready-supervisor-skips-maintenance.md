# `onesum up` started no added node until its host was ready

**Found by.** A model's reading of the supervisor, and then a test.

**Symptom.** A node that was added to `nodes.toml` stayed stopped while `up` waited, even if the wait needed that node. By the same code, a halted task's logs were not rotated.

**Cause.** Only the loop after the wait read the manifest.

**Fix.** Both loops do the same maintenance.

**Test.** `starts_an_added_node_while_it_waits_for_readiness`.

**Cost.** None.

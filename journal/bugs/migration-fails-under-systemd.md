# The migration from 0.5.0 could not finish under systemd's users

**Found by.** A model-run upgrade of a real deployment of 0.5.0.

**How it showed.** On one host with the users of `deploy/systemd`, each `sudo onesum migrate` failed after 30 s, since no replica could read `trust.toml`.

**Cause.** The command replaced that file with one that only root could read, and then started the replicas as their own user. Other commands left the repair to the operator's next `systemd-tmpfiles`.

**Fix.** Every replaced file keeps its owner and group. It stays readable by that group, unless the group is the command's own.

**Cost.** None.

**Test.** `test_a_command_as_root_leaves_replaced_files_readable_by_their_nodes` in `tests/system/test_systemd.py`.

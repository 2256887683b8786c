# A command did not start an etcd member that was still exiting

**Found by.** CI, in which `test_etcd_works_after_recover_as_root` failed once.

**How it showed.** `recover`, run just after the nodes were killed, reported an unavailable ledger, with the members' ports refusing connections.

**Cause.** On one host, a command starts each member whose ports are free, and it checked them once. etcd outlives its killed `onesum etcd` by a moment, and holds its ports meanwhile. CI kept no logs of the members, so this cause is inferred; the new test gives the same error.

**Fix.** While the ledger does not answer, the command starts each member whose ports have become free.

A command can thus race a supervisor for a member's ports. That does no harm: the loser exits, and the supervisor restarts its member once the command has ended.
In six trials that killed all three members under `onesum up` and at once ran `task add-delegate`, every command succeeded, and the service was healthy again within seconds.

**Test.** `test_recover_starts_the_etcd_members_that_were_still_exiting` in `tests/system/test_systemd.py`.

# `replace-host` waited for a change that etcd had ignored

**Found by.** A failure of a system test of `replace-host`, whose output was not kept. A model then ran that test 52 times on shared cores, and one run failed as below.

**How it showed.** The command ended after 60 s with "the ledger is unavailable: no member answers", although two members were healthy.

**Cause.** The command removes the lost member and at once adds its replacement. etcd's leader ignores a change of the members while it has not applied the previous one, and never replies to it. The request had no timeout of its own. That run's etcd log was not kept, so the cause is inferred from the error, which shows that no attempt ever ended, and from the test below.

**Fix.** Each attempt ends after 8 s and is repeated from the list of members. `move-host` had one attempt, and now shares that loop.

**Cost.** `move-host` reports an unavailable ledger after 60 s instead of 8.

**Test.** `a_change_of_a_member_that_the_leader_ignores_is_repeated` in `onesum-storage` makes three changes at once on a real cluster.

# `recover` took slow replicas for stopped ones

**Found by.** A test on a heavily loaded machine, in which `recover` without `--force` once succeeded on a ledger that the replicas did not name. Two paused replicas reproduce it.

**Cause.** The comparison used one probe of 2 s, and passed if fewer than three replicas answered, since on one host they may be stopped. The recovery then ended rounds that `restore` could have finished.

**Fix.** Each replica must answer, unless `--without-replica` names it or its port on this host is free. That holds with `--force` too, since a silent replica may have the last certificate.
The comparison uses those very replies, and waits for no catch-up.

**Cost.** A hung replica must be stopped or named. The refusal takes 10 s.

**Test.** `recovery_refuses_while_running_replicas_do_not_answer`, which fails without the fix.

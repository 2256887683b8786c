# `close`, `abort` and `repair` succeeded on a ledger that was not the task's

**Found by.** A review of the commands that lacked the check of the ledger.

**Symptom.** `close` on a copy printed that the round was closed, while the task's round stayed open. `repair` permitted the replacement of a store without knowing the task's checkpoints.

**Cause.** None of them asked the replicas.

**Fix.** They make the check of `add-store`. The first version had `repair` check first, which failed the test in which it copies the certificates that a restored ledger lacks. It now checks after its copies.

A model-run test of that fix showed that they, and `backup`, still passed on a file copy of etcd. The check now fails if the endpoints are new and the ledger's open round has an outcome at the replicas.
[A copy from the open round](commands-succeed-on-etcd-copy.md) passes: only a contest tells it from another address of the task's ledger.

**Cost.** One probe, which takes 2 s if a replica hangs. The commands still work while no replica answers, and [then cannot tell](commands-succeed-without-replicas.md).

**Tests.** `aggregators_on_an_empty_ledger_and_on_a_current_copy_harm_no_round`, which fails without the fix, and `repair_copies_the_certificates_that_a_restored_ledger_lacks`.

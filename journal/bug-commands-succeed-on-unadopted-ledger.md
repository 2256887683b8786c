# `close`, `abort` and `repair` succeeded on a ledger that was not the task's

**Found by.** A review of the commands that lacked the check of the ledger.

**Symptom.** `close` on a copy printed that the round was closed, while the task's round stayed open. `repair` permitted the replacement of a store without knowing the task's checkpoints.

**Cause.** None of them asked the replicas.

**Fix.** They make the check of `add-store`. The first version had `repair` check first, which failed the test in which it copies the certificates that a restored ledger lacks. It now checks after its copies.

**Cost.** One probe, which takes 2 s if a replica hangs. The commands still work while no replica answers, and then cannot tell.

**Tests.** `aggregators_on_an_empty_ledger_and_on_a_current_copy_harm_no_round`, which fails without the fix, and `repair_copies_the_certificates_that_a_restored_ledger_lacks`.

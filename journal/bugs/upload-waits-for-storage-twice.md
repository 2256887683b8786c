# An upload's storage timeouts added up

**Found** by a model-run test with partitions. With a ledger that answered after 3 s and silent stores, `unavailable` came after 13 s instead of 10. Under load, one upload took 19.9 s.

**Cause.** Each step of `submit_update` started its own timeout.

**Fix.** The steps share one `StorageBudget`. The body's transfer does not count, nor does the wait of up to 2 s for an overdue round's close.

**Test.** `an_upload_has_one_timeout_for_the_ledger_and_the_stores` took 18 s before the fix. On real processes the first case now takes 10.0 s.

**Cost.** An upload that waited before its body has less time for its verdict. Its commit goes on, and a lookup gives the receipt.

A model's publication still has one timeout for each step.

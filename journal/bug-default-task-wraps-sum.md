# Accepted uploads wrapped the default task's sum

**Found by.** The threat model stated it. A model-run test of the arithmetic showed it on real processes.

**Symptom.** 40 uploads with one value of 3,644,000,000,000 got receipts. The published coordinate was 2^48 too low, and the sum verified.

**Cause.** Without a `norm_bound`, slots held only honest sums, while the proof admits one value as large as 2.9 times the norm of a whole update.

**Fix.** `Layout::for_new_task` gives a new task without a bound the norm of its largest update as an explicit one. The existing rule for bounded
tasks then sizes the slots. If that needs more than 64 bits, `init` asks for a bound. No update can exceed that bound, so a device skips the clipping
passes, and `init --from` derives it again for the new dimension.

Changing the rule for `None` instead would have needed a new task version, and would have shut out deployed clients. This way no format changes.

**Test.** `a_task_without_a_chosen_bound_has_that_of_its_largest_update` and `a_task_whose_accepted_sums_exceed_64_bits_needs_a_bound` failed before
the fix. The 40 uploads now give the exact sum.

**Cost.** The default upload grows from 13.99 to 19.44 MB, or to 17.53 MB with `max_clients` 50,000. An aggregator's least memory budget for the
default task grows from under 512 MiB to 577 MiB. Tasks with a bound or a schema keep their size. A stored or migrated task keeps its layout, which
its digest pins, and so can still be wrapped.

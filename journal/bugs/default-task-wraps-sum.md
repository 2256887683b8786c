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

## Stored tasks (open)

Their layout must stay, and their deployed devices must keep working. With the default size, a slot holds 2^47, and the proof admits one value of nearly 2^43.

**No verifier can detect every wrap.** The plan was a check that each slot is within what the members' permitted values can sum to. Its test came first, with a wrap that the colluders aim: 16 accepted uploads of 2^39,
in slots of 43 bits. Their result is zero, with a carry of 1 in the next slot. The sum, the member count, `key_digest` and `masked_sum_digest` all equal those of 16 honest uploads.
`a_wrapped_sum_can_equal_that_of_honest_uploads` shows that. So the check would catch only careless colluders, and would let one device abort a round of 1,000 with a value of 2^41. It was not added.

**The service cannot refuse them either.** These were calculated, not built:

| Option | Why it fails |
|---|---|
| Admit only as many members as cannot wrap | That is 16, and the floor is 1,000 |
| Demand a smaller norm | An honest update of full range has a norm of 2^41.5, and 47 hostile values of that size wrap. The proof shows nothing but the norm |
| Bound each run of 16,128 values | It needs a new proof from the devices. An honest run has a norm of 2^38, so about 520 colluders still wrap |
| Bound each value from the existing projections | 256 projections of a run cannot tell one value of 2^34 from honest ones, and only the device knows them |
| Unmask smaller sets, whose sums cannot wrap | The enclave releases one set of at least 1,000 |
| Give the task a bound in a new epoch | That is a new layout. Deployed phones check a resend and a result's size against the first epoch's |

`onesum init --from` moves the devices to a task that cannot wrap.

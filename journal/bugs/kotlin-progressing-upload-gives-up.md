# A phone gave up an upload that advanced

**Found** by a model-run test of [the send budget](kotlin-overload-resends.md): a link that resets after each megabyte, and an aggregator that is killed at 75%.

**Cause.** Only a prefix longer than every earlier one counted as progress, and the budget charged each send with the whole rest of the body.
I had read the cursor for the Rust client's fault of this kind, and wrongly judged it free of it.

**Fix.** A send that advances its own aggregator's prefix resets the failure count, and costs what arrived plus 64 KiB. A prefix that is lost again and again still exhausts the budget. **Cost.** None.

**Test.** `upload_that_advances_below_a_lost_prefix_does_not_give_up`, and for the bound `upload_whose_prefix_is_lost_after_each_advance_gives_up`.

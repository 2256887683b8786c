# A checkpoint on a failed disk counted as a copy

**Found by.** A model-run test of the core, on real processes and loop file systems.

**How it showed.** One holder's file system shut down while its store kept running. 20 s later the other holder lost its disk, and a round with 1,000 receipts needed `onesum abort`.

**Cause.** The repair of checkpoints checked a copy by a listing, which the kernel answered from its cache.

**Fix.** The check reads the first byte. A cache could answer that too, so a store that has failed a call in the last 5 s, such as the write of the health probe, does not count while two others work.

**Cost.** A store that is full or fails briefly causes a third copy of each idle checkpoint that it holds.

**Test.** `a_copy_that_a_failed_disk_still_lists_or_caches_is_replaced`. The script that found it passes, and so does its control.

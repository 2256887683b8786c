# Slow downloads of old rounds' files blocked every audit

**Found by.** A model-run test of the operator's tools, on 285c1533. No release had the bug.

**Symptom.** Eight clients read old sums and member lists at 4 kB/s from one aggregator. `onesum result` of the latest round then failed after 15 s.

**Cause.** A page of commitments needed one of the 2 to 8 permits for old rounds' files, and a download holds its permit until it ends.

**Fix.** A page that gets no such permit uses the 8 MiB that are reserved for single rows, which hold two pages beside 28 parts of rows. No cache keeps it.
If both of those pages are in use, the request closes the downloads of them that have lasted 5 s, and its retry finds room. The memory budget is unchanged.

**Other options.** A share of their own for pages would raise the minimum budget. Closing the old downloads would let every audit interrupt them.

**Cost.** While the old files' permits are in use, an aggregator serves two pages at a time, and reads each from the stores.

**Test.** `unfinished_downloads_of_old_files_do_not_block_the_pages` and `only_downloads_that_reach_the_max_duration_are_closed`.

# `remove-store` called a schema missing that a slow store had

**Found by.** The system test below, which failed once at a load average of about 900.

**How it showed.** After the archive had grown, `remove-store` refused with "no store that answers has a schema", although the store with the only copy was running.

**Cause.** A listing waits only briefly for the stores beyond a majority, and the check took an incomplete one as final. The refusal was safe, and nothing was lost.

**Fix.** If a schema seems to be missing and the listing is incomplete, the check lists again, and waits for every store. A first attempt only repeated the listing, which does not wait for a store that it has marked as slow.

**Cost.** One call's timeout, if a store is silent and a schema is missing.

**Test.** `test_a_larger_archive_keeps_the_schema_of_an_ended_task` in `tests/system/test_missing_files.py`. It shows the bug only under such load.

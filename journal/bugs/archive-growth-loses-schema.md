# After `configure --archive`, empty stores answered for the one with the data

**Found by.** A model-run test of storage faults.

**How it showed.** Two empty stores joined an archive of one, which then went down. The service denied a schema, and `remove-store` removed its only holder.

**Cause.** The empty stores were a majority, a majority's listing counted as proof of absence, and the removal checked no schema.

**Fix.** A schema that a record names is never denied. `remove-store` requires every such schema. A store that joins the archive counts as unrepaired, as a formatted one does.

**Cost.** None.

**Test.** `test_a_larger_archive_keeps_the_schema_of_an_ended_task` in `tests/system/test_missing_files.py`.

# A member was also listed as refused

A model saw it on real processes.

**How it showed.** A device sent a valid and a faulty upload to two nodes at once. It became a member, and `rounds/N/refusals` listed it as a confirmed refusal.

**Cause.** A device's first verdict stands. Commit 06e9335 moved refusals into the batch record, and kept that rule for lookups but not for the list.

**Fix.** The log ignores the refusal of a member when it applies the record, so lookups, the list and the watermark share one set.

**Test.** `a_member_is_not_listed_for_a_faulty_upload_that_reached_the_log_later` fails without the fix.

**Cost.** `suspects` does not learn of such a faulty upload. Lists that an earlier release stored are unchanged.

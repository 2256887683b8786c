# `repair` reported no loss for a round without its commitments

**Found by.** A model-run test of the operator's tools, on 285c1533. No release had the bug.

**Symptom.** Two of three stores lost their disks in an open round, which was then published without its pages of commitments. Every audit of it failed, while `repair --scrub` printed that every blob had all its copies.

**Cause.** The check of the archive expected only a round's certificate, sum and member list.

**Fix.** It also expects each page that an audit requires: those of a published round, until they expire, unless a link excuses the round. The finalizer stores them before the outcome, so an open round raises no alarm.
`repair` and `remove-store` share that check, and `--accept-lost-results` covers the pages too.

`backup` [had the same gap](backup-misses-lost-commitments.md).

**Test.** `test_repair_reports_a_lost_page_of_commitments`.

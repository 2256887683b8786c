# A task paged when its model arrived after a pause

**Found by.** A model-run test of [an earlier fix](idle-task-pages.md).

**Symptom and cause.** That fix suppressed the alert only while a model was awaited. After the assignment, the window again held 90 s of intake without a receipt.

**Fix.** The suppression is removed. The rate is defined only if the window has more than a default round of intake, which includes the phase in which devices upload.

**Test.** "a task that resumes raises no alert before its first uploads" in deploy/alerts.test.yml failed before the fix.

**Cost.** See the earlier fix.

**A wrong test.** Both new cases first ended a steady stream of receipts early, so their last round had few members or none. That is a collapse, and
the new rule paged for it. They now give the last round all its receipts at its start, and still fail with the old rule.

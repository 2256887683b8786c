# `submit` recovered no receipt once the task was retired

**Found by.** A model-run test of the clients, on real processes.

**How it showed.** An upload was saved in a task's last round, and its reply was lost. The repeated command said that the task takes no more uploads.

**Cause.** A repeated submission fetched the open round before it looked up its receipt, and a retired task has none.

**Fix.** For a repeated submission, `task_retired` means that its round has closed, and the lookup follows.

**Cost.** None.

**Test.** `a_repeated_submission_gets_its_receipt_from_a_retired_task` and `test_a_repeated_submit_gets_its_receipt_after_a_reshape_and_a_retirement`.

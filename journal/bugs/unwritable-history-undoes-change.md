# A change succeeded although the history that a recovery relies on lacked it

**Found by.** A model's reading of the delegates' histories, confirmed on real processes. No release had the bug.

**Symptom.** A delegate's `KEY.history` had become unwritable. A retirement succeeded with a warning, and `recover` would have accepted the outdated history without a question. For the authority's own key it asks for none at all.

**Cause.** Every failure to write a history was a warning, so that a key on a read-only mount keeps working.

**Fix.** If the history exists, or the key is the authority's, the client creates a temporary file there before the change, and refuses if it cannot. A later failure is an error. Any other key without a history still gets the warning, and a recovery then needs `--without-delegate`.

**Test.** `test_a_change_is_refused_if_a_recovery_would_rely_on_an_unwritable_history` in `tests/system/test_task_history.py`.

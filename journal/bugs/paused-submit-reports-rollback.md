# A paused `submit` reported a rollback of a healthy service

**Found by.** A model-run test of the clients.

**Symptom.** A run was paused while it masked its update, and another saved that update in the next round. The first then named `onesum recover`.

**Cause.** The round from before the masking was compared with the witness from afterwards.

**Fix.** A round that another process has seen end is chosen again. It shares that change with [the overlapping submissions](overlapping-submit-reports-budget.md).

**Cost.** The update is masked a second time.

**Test.** `a_round_that_another_process_sees_end_during_the_masking_is_chosen_again`. The script that first showed it passed, and was then deleted.

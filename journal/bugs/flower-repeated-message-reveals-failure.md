# With noise, a repeated train message revealed whether a node's training failed

**Found by.** A model-run test of Flower.

**Symptom.** A node got two train messages for one round. It failed the second if it had trained, and answered it if its training had raised.

**Cause.** Two zero updates are one update, and two random results conflict.

**Fix.** With noise, the mod takes a conflict as success. The client makes the [same requests](noise-repeat-leaks.md) in both cases, also after the close.

**Cost.** None.

**Test.** `test_a_repeated_message_succeeds_whatever_the_second_result` in `test_flower_rounds.py`.

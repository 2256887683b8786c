# `check-in --model` replaced the device file

**Found by.** A model-run test of the command line.

**Symptom.** With a mistyped path, the model replaced the key, and the exit code was 0.

**Cause.** The option replaced any file, since a model may have any format.

**Fix.** It refuses a device file, a trust file, a key and a receipt, before any request.

**Cost.** An existing model is read once more.

**Test.** `model_from_the_command_line_survives_a_restore_and_expires_with_its_round`. The script that showed it passed after the fix.
The test fails without the fix.

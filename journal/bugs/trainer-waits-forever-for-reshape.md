# A new trainer waited forever on an idle, reshaped task

**Found by.** A model-run test of training, on real processes.

**How it showed.** A trainer with the new schema logged that it waited for round 9. Round 1 stayed open.

**Cause.** Nobody gave rounds 1 to 8 a model, and a round without one counts no time.

**Fix.** If such a round has no model for about 30 s, the trainer raises `LineageError`, which names `onesum close` and the rounds. The reshape cannot apply earlier, because those rounds are certified, and training them would use the schema that the operator has replaced.

**Cost.** A new trainer also exits if the trainer that it succeeds stops for that long.

**Test.** `test_a_trainer_names_the_idle_rounds_before_its_schema` in `bindings/python/tests/test_trainer_waits.py`.

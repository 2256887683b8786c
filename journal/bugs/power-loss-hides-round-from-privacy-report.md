# A power loss of the trainer's host hid a round from the privacy report

**Found by.** A model-run fault test of training, on real processes.

**How it showed.** The trainer's host lost power just after the model of round 3 was published. Three rounds then cost each device 0.0642 zCDP, and `onesum privacy` reported 0.0428.

**Cause.** The report counts the trainer's copies of published models. The trainer synchronized each copy, but not the directory in which it then renamed that file.

**Fix.** It synchronizes that directory and its parent before it publishes the model.

**Cost.** Two more calls of `fsync` for each round.

**Test.** `test_a_trainer_s_privacy_report_keeps_each_published_round`.

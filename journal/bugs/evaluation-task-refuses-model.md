# An evaluation task could not take a model of 2,000,000 floats

**Found by.** A model-run test of training, on real processes.

**How it showed.** In a task with metrics and no tensors, `publish_model` refused a file of 8 MB. The limit was 4,194,320 bytes.

**Cause.** `compute_max_model_size` allows 8 bytes for each value of an update, plus 4 MiB, and such a task's update has two values.

**Fix.** Such a task has the limit of a task of 2,000,000 values, 20 MB. Its certified spec does not list the tensors, so the rule covers every task of integers that has a schema and at most 68 values.
A limit for each task would have needed a new field in that spec.

**Cost.** An aggregator reserves memory for twelve files of the limit's size, which is 183 MiB more for each such task. A client of release 0.5.0 keeps the old limit.

**Test.** `test_an_evaluation_task_takes_the_model_of_a_training_task`, with and without noise.

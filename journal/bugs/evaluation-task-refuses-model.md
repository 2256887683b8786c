# An evaluation task cannot take a model of 2,000,000 floats

**Found by.** A model-run test of training, on real processes.

**How it showed.** In a task with metrics and no tensors, `publish_model` refused a file of 8 MB. The limit was 4,194,320 bytes.

**Cause.** `compute_max_model_size` allows 8 bytes for each value of an update, plus 4 MiB, and such a task's update has two values.

**Fix.** None yet; it is a known issue. Two changes were considered, and neither was built. A limit for each task needs a new field in the certified spec.
A higher limit for every task without tensors is small, but an aggregator reserves memory for more than ten files of the limit's size. That adds over 160 MB for each existing evaluation task, so a deployment with a full memory budget could fail after its upgrade.

**Cost.** None.

**Test.** `tests/system/test_evaluation_model.py`, as an expected failure.

# One device could rescale the mean of a version 1 schema

**Found by.** A reading of docs/quantization.md, which stated it.

**Symptom.** `onesum verify --mean` wrote the mean of a stored 0.2.0 task without any notice.
`a_version_1_sum_with_more_weight_than_its_members_can_have_has_no_mean` shows one weight voiding such a mean.

**Cause.** The weight is an unscaled integer, which is negligible in the norm that the proof limits. The task's digest pins that encoding, and a sum
does not show who added which weight, so no decoder can repair it.

**Fix.** A version 1 schema decodes nothing unless the caller passes `accept_unbounded_weight`. The check is in `onesum-tensors`. The command line and
Flower make it before they download or train. The choice is not in the schema file, which Flower sends to devices of earlier releases.

**Test.** `a_mean_that_one_device_can_rescale_is_not_written_by_default` failed before the fix.

**Cost.** The trainer of such a task must move to a new one, or pass the option. Devices submit as before.

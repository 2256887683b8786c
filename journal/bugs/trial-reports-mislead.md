# Three reports misled a trainer, and a simulation lacked `fetch_schema`

The [trial of 0.5](../trainer-trial-0-5.md) found these. No sum or model was affected.

| Symptom | Cause and fix | Test |
|---|---|---|
| `task list` gave every task the first one's `has_models`. | It read the trust file's value instead of the task's. | `test_the_command_lists_whether_each_task_has_models` |
| The status page showed -0.0302 as 0.0302. | The label was wider than the plot's margin. A wider margin only moves the limit, so the labels are now above and below the plot. | `test_the_status_page_plots_the_metrics_of_an_evaluation_task` |
| `verify-model` blamed the initial model for a deleted sum. | It compared the step's parent before its round. The earlier test deleted a skip, which changes no digest. | `a_sum_that_is_deleted_from_the_steps_is_named` |
| A device that follows reshapes raised `AttributeError` on a `Simulation`. | The class had no `fetch_schema`. | `test_a_simulated_device_can_fetch_its_round_s_schema` |

# After the first task's end, a joined replica was repairing for good

**Found** by a model-run test that retired `default` and then replaced a replica, under the load of a second task. Rounds went on, but the status showed the replica as repairing for the rest of the test.
The manual lets an operator replace the next replica only once that has ended.

## Cause

A replica that joins marks every task of the log as needing repair, and that task's feeder clears the mark. The log deletes a created task at its end, but keeps the first, which then has no feeder.

## Fix

A replica reports no need for repair for a task that has ended. That also covers a join shortly before the end.

## Tests

`a_task_is_created_and_retired_through_kills_and_keeps_its_results`.

# The remedy for lost checkpoints named no task

For a created task, the log advised `onesum abort ROUND`, which acts on the first task's round of that number.

## Cause

The error knew only the round.

## Fix

The finalizer, which knows the task, adds the remedy with `--task`.

## Tests

`tests/system/test_created_tasks.py`.

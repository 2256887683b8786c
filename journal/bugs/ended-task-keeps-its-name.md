# The name of an ended task was refused for some seconds

**Found by.** The first 50 seeds of the simulation's profile `task_changes`, of which five failed.

**How it showed.** The catalogue listed a task as `ended`, and the creation of a task with its name failed for good with `task_conflict`: "another task has this name".

**Cause.** The log frees a name when it deletes the task, which follows the archiving of its last certificates. That takes about 2 s, and longer after a recovery or while the stores are down. The catalogue shows `ended` before it.

**Fix.** An aggregator answers such a request with `unavailable`, which the client repeats.

**Cost.** If the task cannot be archived, the command fails only after its timeout, and names that reason.

**Test.** The seeds of `task_changes`, which reuse a name as soon as the catalogue shows that its task has ended.

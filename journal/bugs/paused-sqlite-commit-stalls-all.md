# A process that was paused in a SQLite commit stopped all others

**Found** in the manual, and reproduced by a model-run test: 30 s after SIGSTOP to the leader, the other two aggregators were unready.

**Cause.** The processes share one write lock, and nothing ended its holder.

**Fix.** Around each write, a process arms a POSIX timer that sends it SIGKILL after 10 s. A thread postpones that once a second, so it fires only if the whole process is stopped or frozen.

| Option, by reasoning | Why not |
|---|---|
| `onesum up` kills the holder | It covers neither systemd nor a suspended command |
| A waiting process kills the holder | A confined node would need to read `/proc/locks` and to signal others |
| SIGCONT instead | It ends no cgroup freeze, and would resume a process that an operator has stopped on purpose |
| A timer without the thread | It would also kill a process behind a slow disk |

**Cost.** Intake pauses for those 10 s. A pause of the whole host can kill the one process that was committing, which then restarts.

**Tests.** `a_process_that_is_paused_inside_a_commit_is_killed` and `a_running_process_outlives_an_armed_and_a_disarmed_timer`.
The first fails without the timer, and the second without its thread.

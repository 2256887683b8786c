# Long polls could keep out every download

**Found by.** Reading the code, during the work on overload. It was not reproduced on real processes.

**Symptom.** Once the devices that waited for an outcome held their quota of an aggregator's connections, every request for a model or a sum got `overloaded`, in any task.

**Cause.** Long polls and downloads had one quota, and a poll holds its connection for up to 20 s.

**Fix.** Downloads get a further sixteenth of `max_connections`. New connections then keep at least three sixteenths instead of a quarter. The tasks still have no separate quotas for long polls.

**Test.** `long_polls_leave_a_sixteenth_of_the_slots_for_downloads`.

# Values leak across rounds

**Found by.** A reading of the threat model. Part of it is open, and no complete fix is known.

**Symptom.** Two exact sums whose members differ in one device reveal any value that all members repeat, such as an example count that serves as the weight.
A device whose disk is reverted to a snapshot sends one update into two rounds.

## What a check or a default closes

| Case | Closed by |
|---|---|
| The same tensors with another weight or schema, or as stored values | [A hash of the tensors](same-tensors-twice.md) |
| A restored file's privacy budget | [An explicit renewal](restore-forgets-budget.md) |
| A revert of the disk under a running app | `DeviceFile` remembers its attempt count. `a_process_notices_that_its_file_has_lost_attempts` failed before. |
| A private weight by default | The command line's `--max-weight` and `--weight` are 1. Python has no default for `max_weight` or `noise_multiplier`. |

## A repeated weight or tensor

A weighted mean needs the sum of the weights, and the promise is that each sum is exact. If S and S without one device both send their weights, the difference of two exact sums is that device's
weight. No protocol can publish both and hide it. The options that remain change the result:

| Option | Verdict |
|---|---|
| Refuse a repeated weight, or a repeated single tensor | Equal weights and frozen layers are the normal case, and are public. A device cannot tell which constant is private, and its absence would reveal the repetition. |
| Perturb the weight | The sum is no longer exact. Small noise averages out over rounds, and enough of it is what `noise_multiplier` adds. |
| Make the enclave refuse two similar sets | With about as many rounds as devices, any sets give a solvable system. It would also need every earlier list, in 64 MB. |
| Noise by default | It needs a `clip_norm` and a multiplier that only the trainer can choose. |

## A device that restarts on a snapshot

After the revert, every local input equals that of a run in which the update was never sent. The client must accept the update in that run, so it accepts it in both. Only outside state can differ:

| Option | Verdict |
|---|---|
| Ask the service for the device's rounds | The service is the adversary of this rule, and would say "none". |
| Take each reboot for a copy | It refuses a trained update after every ordinary reboot, ends the budget there, and misses a memory image. |
| A count in a memory file system | It adds only a revert without a reboot but with a restart of the app. Phones have no such directory. |
| A monotonic counter in hardware | It would work. Apps on Android and iOS have no portable one. |

**Test.** The expected failures `reproductions/history/repeated-value-leaks.py` and `device-snapshot-repeats-update.py`. The second now opens the device file again after the revert.

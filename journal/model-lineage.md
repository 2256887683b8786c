# A trainer with a verifiable lineage

**Problem.** Each user wrote the trainer's loop: publishing ahead, aborts, gaps, outages and restarts. And a certified sum said nothing about the model that was shipped.

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Where the optimizer runs | In Rust, as `FedAvg` or `FedAdam` | Any Python callback: a verifier could not repeat it, and NumPy's reductions and `pow` differ between machines |
| Precision | Weights and moments in binary64, with only correctly rounded operations | The model's own type: a bfloat16 weight drops every step below 0.4% of itself |
| The trainer's state | The archive itself. The checkpoint is a cache, which is used only if it gives a recorded digest. | A separate state file: a kill between the two writes leaves them in disagreement |
| What is kept of a round | Its certificate and result file | Each model too: twice the size, and a replay gives them |
| A sum that has expired, or is of another trainer's model | Record a skip, warn and go on. `verify-model` refuses later models unless told to list the skips. | Stop: one lost file would end a month's training. Go on silently: a trainer could then choose among sums. |
| An outage | Retry without a limit, and log each failure | A timeout: the task is idle meanwhile, so giving up saves nothing |
| `Simulation` | An object with the client's training calls, which adds encoded updates | A local cluster with a lower minimum of members: that needs a switch in the replicas that must never be on |

A simulation's archive is marked, so it cannot be verified or continued on a service.

The decoder converted a mean to float16 with a function whose rounding depends on the processor's features. It now uses the portable one.
`the_arithmetic_is_the_same_on_every_machine_and_in_every_release` pins the digests of both optimizers.

**Not done.** The independent verifier does not read archives. A round cannot have its own clip norm.

# The checks before release 0.5.0

All ran on one shared 32-core machine, on the last commits. [The check of the promises](promise-check-0-5.md) has its own entry.

| Check | Result |
|---|---|
| Seeds 0 to 1,700 | None failed, at 5.8 CPU-seconds each |
| New seeds, from 500,000 | 1,250 of the planned 20,000, which would take 29 core-hours. **Seed 500428 failed** |
| The log's 15 larger model checks | All passed, in 11 minutes on two threads |
| Each of the 19 fuzz targets, for 4 minutes | No failure |
| `make demo` on a fresh clone | Passed |
| An upgrade of seven hosts that 8d1ed97 wrote, with an unfinished round | Passed |
| `faults-cluster`, beside other tests | No check of the service failed in 50 rounds. The generator made 92 of 90,000 phones late |
| The soak, and `scripts/test-mutations` | **Not run** |

In seed 500428, at a1bfb7d0, a device submits to a reshaped round while the aggregators restart. It gets "the update has 3 values, but the task's dimension is 6", and no receipt.
That resembles [the error that an unknown spec hid](bugs/unknown-spec-hides-error.md), whose fix may be incomplete. The cause has not been examined. No sum or receipt was wrong.

## What the full runs of CI found

| Failure | Cause |
|---|---|
| Nothing was committed over a slow link to etcd | [The new scrapes of its metrics](slow-etcd-leader.md) |
| A phone's job failed with a storage error | A second job deleted its temporary file. The deletion now respects each file's lock |
| `recover` refused a halted deployment | One aggregator had not noticed the halt yet. The first fix waited only for a halt in the ledger, which a lost quorum is not |
| `recover --force` asked for a repeat | A replica joined between the command's inspection and its signatures. The command still does that; the test now stops the aggregators first |

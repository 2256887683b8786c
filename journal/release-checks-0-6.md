# The checks before release 0.6.0

All ran on one shared 32-core machine, mostly at a load average of 200 to 450. Models ran them. Two changes to the product followed `576f98dd`: a created task's retention in `recover` (`0d898eb5`), and the simulator's record of a last byte.

| Check | Commit | Result |
|---|---|---|
| Seeds 0 to 1,800 | `d2b04e2f` | None failed, at 3.8 CPU-seconds each. [Seed 712](bugs/recorder-misses-last-byte.md) had failed at `576f98dd` |
| New seeds from 4,000,000 | `ce71973d` | About 4,700 of 10,000 ran. [4008588](bugs/restore-admits-revoked-device.md) showed a bug, and [4008125](bugs/seed-4008125.md) a wrong timeout |
| New seeds from 5,000,000 | `576f98dd` | About 2,500 of 10,000 ran. [5009764](bugs/seed-5009764.md) showed a bug, which is open |
| New seeds from 6,000,000 | `d2b04e2f` | 3,000 of 10,000 ran, and none failed |
| The soak, on eight shared cores | `ce71973d` | **Failed**, with 14 aborts in 1,000 rounds. In each one that was examined, the generator's lag made nearly all phones late. The other sums were exact, and the resources flat |
| The soak, at a high priority | `bbe37244` | 1,000 exact sums, no abort, and flat resources. The generator made 16 of 1,400,000 phones late, so the exit code was 5 |
| A record of requests against the promises, by someone who wrote none of the code | `576f98dd` | No violation in 54,225 receipts and 63 faults, on six replicas in three zones. Only 25 rounds were published. The checker has no rule for latency, secrecy, certificates or training |
| Six upgrades of deployments that 0.5.0 wrote, with killed commands | `576f98dd` | All passed, two only when repeated after a connect timeout |
| 216 scripts of earlier bugs, on real processes | `576f98dd` | 204 held at once, and 11 when repeated after an error in their set-up. The last read a setting before the aggregator had it, and holds with a wait, which took at most 60 ms |
| The 36 of those whose names have `recover` or `rebuild` | `0d898eb5` | All held |
| The controls of the 30 scripts of keys, certificates, commands and deployment | `0d898eb5` | All held. The other controls were not run on these commits |
| The three scripts of overload, and twenty tasks without a fault | `576f98dd` | All held, once each. Intake returned to 97% and 102% of its earlier rate. The p99 of forty tasks was 3.7 s, against a target of 3 s |
| `make demo` on a fresh clone | `e6f5f3c9` | Passed |
| `scripts/test-mutations`, the fuzz targets and the larger model checks | | **Not run**. The mutations' patches apply |

Several errors in the scripts' set-up, and the two repeated upgrades, were commands whose connections to healthy replicas timed out at a load average over 300. A person must then repeat the command.

# A reverted disk snapshot gave a second sum

**Found** by a model's reading of the documents, which stated it as a limit, and shown on a loop device. Round 1 was published with 1,001 members, and after the revert with 1,000. The difference was one device's update.

**Cause.** A snapshot keeps the inode and birth time to which a state is bound. The only defence was a device's witness, which had to arrive before the deadline.

**Fix.** Each stored state has a sequence number, and the launcher keeps the latest in `/dev/shm`.

| At a start, the host's memory has | The state is |
|---|---|
| A higher number | A copy |
| The same or a lower number, and the id under which the state was stored | Current |
| Nothing, or another id | Unconfirmed |

The mark is sealed with the state, since otherwise a second restart would clear it. Two confirmed peers clear it in a catch-up. With fewer, aggregators take uploads and decide nothing,
until `min_member_count` devices have uploaded to one round or the operator runs `onesum confirm`.

## What did not work

| Idea | Flaw |
|---|---|
| The state's digest in memory | A crash between the two writes, or a disk that returns from another host, makes a newer state a copy |
| One record per replica key | A drill on the same host would invalidate all four live states. The record is per file of the platform secret. |
| Counting every store | A replica that starts before its disk is mounted stores its epoch, and would invalidate that disk |
| Exempting the rounds that the ledger shows as closed | `onesum close` works on stopped nodes, so also after the revert. Exempting sealed rounds [failed too](sealed-round-skips-reboot-wait.md). |
| Closing rounds as usual meanwhile | Intake stops after eight rounds without an outcome, and at once if the next model depends on the result. The last round that can take uploads is [extended](reboot-wait-starves-check-in.md). |
| Enforcing the wait in the enclave | An entry has nothing that shows when it was made. The wait binds only honest aggregators. |
| Counting check-ins, or waiting for a fixed time | One anonymous poller, or nobody, would confirm a revert |

**Tests.** `reboots.rs` in the service's and in the aggregator's tests.
`reverted_snapshot_halts_without_any_device` fails without the fix.

**Cost.** One write to memory and 45 bytes per stored state, and version 4 of sealed states. After three replicas' hosts reboot together, results wait for 1,000 uploads.
An idle task needs `onesum confirm` for its aborts. [Confirmations](power-loss-stalls-live-fleet.md) later took the place of uploads.
See also [what remains](memory-image-publishes-twice.md).

# A reverted memory image can still give a second sum

This is what remains of [the reverted snapshot](snapshot-publishes-twice.md) and [the copy of `init`'s output](init-copy-publishes-twice.md). A model derived it from those fixes. It is open.
`reproductions/known/memory-image-publishes-twice.py` shows it as an expected failure: it reverts the disk and the memory file system, and the two sums of round 1 differ by one device's update.

## Why no complete fix exists

Take two executions that share a moment S, at which a round has 1,000 members.

1. The machines pause at S, and resume later.
2. They run on, take one more upload and publish. They are then put back to S, with their disks and memory, and resume at the same later time.

Suppose that nobody who saw the second execution's result contacts them. Every bit that they can read is then the same in both, including the clock, so they behave alike.
In the first they must publish the 1,000 members, since a pause may only delay a result. So they do in the second too.

A fix must therefore hear some state outside the reverted machines before every decision.

| Outside state | Why it is no fix here |
|---|---|
| Replicas on other hosts | In use: two that are not reverted confirm or correct the rest. The case is that of three or more. |
| Stores, backups and devices | In use, whenever one of them is heard. Nothing makes one speak. |
| A majority of the round's members confirms the list | That is a second pass, and 20 to 40% of the phones have left. |
| A hardware counter | There is no such hardware, and a virtual one is reverted with its machine. |
| An external log | It is one more replica, under the same assumption that it is not reverted too. |

## The cases

| Case | A second outcome needs |
|---|---|
| Disks and memory are reverted or cloned | No device with a later witness before the deadline |
| Disks are reverted, and the hosts reboot | 1,000 confirmations, or uploads to one round, before the first such device, a wrong `onesum confirm`, or a hostile aggregator. A lost receipt is such a witness, except in an app of an earlier build. |
| The same, with a snapshot from before the epoch's ratchet, or from release 0.1.0 | No such device before the deadline, since nothing tells that start from the first |
| Separate hosts are installed again from `init`'s output, within seven days, on rebooted or new hosts | Devices whose trust file lacks the [pinned genesis](../pinned-genesis.md) |

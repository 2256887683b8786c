# Uploads that never finish can hold every staging slot (open)

**Found by.** A review of the promise that no device can abort a round.

**How it showed.** One aggregator had 28 slots and rounds of 60 s. Sixty enrolled devices sent at the rate of one body in a round. None of 40 other devices got a receipt in 46 s.

**Cause.** An upload keeps its slot while it sends one body in two rounds. By default, about 3,000 credentials and 120 MB/s then fill an aggregator.

**Attempt, in 1f16eb71.** If a round was under its floor a quarter of a round after the first refusal, each further refusal preempted the upload that would finish last, and suspended its device.
That paused while an eighth of the slots was free or had new uploads. With the change, 12 of the 40 devices got a receipt, in one run. The 32 attackers without a slot competed with them.

| Option | Why not |
|---|---|
| Evict the uploads that cannot finish in their round | An attacker then needs twice the bandwidth, and no more credentials |
| A quota of half of the slots for slow uploads | Where all honest devices are slow, it halves the intake of every round |
| Preempt in rounds above their floor too | It would cost slow honest devices their uploads in any overload, and prevent no abort |

**Why it was undone.** A model-run test of the change [lost a round of honest devices](preemption-aborts-honest-round.md), without any fault. That is worse than an attack which needs thousands of credentials.
The change also only raised that number: four credentials for each slot, at eight times the bandwidth, still kept all others out.

A node cannot tell such a device from an honest one before its last byte. Any rule that lets honest uploads finish therefore lets enough credentials fill a finite number of slots, and can only raise that count.
A further attempt would spare the uploads that are half complete and on time, and cap a round's preemptions.

**Test.** The expected failure in the aggregator's `tests/eviction.rs`.

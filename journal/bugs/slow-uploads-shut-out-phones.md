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

The remaining variants were not built, since each either spares the attackers or evicts an honest upload with the same bytes so far.

| Variant | Attackers | Honest devices |
|---|---|---|
| Spare the uploads that can finish in time | They send at that rate, and withhold the last byte | A refusal extends a round that is under its floor to two durations. So the present minimum rate already is this rule, and a higher one evicts uploads that would have finished. |
| Spare the uploads that are half complete | They send the first half at once, which costs less than a higher rate | Slow ones are evicted in their first half, and may then miss the deadline |
| Cap a round's preemptions at an eighth of the slots | Their further credentials compete for the freed slots | Up to that many lose their uploads in an honest overload |

**Test.** The expected failure in the aggregator's `tests/eviction.rs`. Beside it, `slow_uploads_that_hold_every_slot_and_fast_ones_that_wait_all_finish_in_their_round` has the honest round that preemption lost.
It fails if a contended slot needs one body in a quarter of a round.

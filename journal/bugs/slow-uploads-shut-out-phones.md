# Uploads that never finish can hold every staging slot (reduced, and still open)

**Found by.** A review of the promise that no device can abort a round.

**How it showed.** One aggregator had 28 slots and rounds of 60 s. Sixty enrolled devices sent at the rate of one body in a round. None of 40 other devices got a receipt in 46 s.

**Cause.** An upload kept its slot while it sent one body in two rounds. By default, about 3,000 credentials and 120 MB/s then filled an aggregator.

**Change.** If a round is under its floor a quarter of a round after the first refusal, each further refusal preempts the upload that would finish last, and suspends its device.
That pauses while an eighth of the slots is free or has new uploads. With the change, 12 of the 40 devices got a receipt, in one run. The 32 attackers without a slot competed with them.

| Option | Why not |
|---|---|
| Evict the uploads that cannot finish in their round | An attacker then needs twice the bandwidth, and no more credentials |
| A quota of half of the slots for slow uploads | Where all honest devices are slow, it halves the intake of every round |
| Preempt in rounds above their floor too | It would cost slow honest devices their uploads in any overload, and prevent no abort |

**Cost.** In such a round, the slowest honest uploads lose their prefixes. If all devices are that slow, an eighth of the slots finishes nothing. `slow_uploads_that_pause_or_restart_once_keep_their_slots` therefore now sets a round above its floor.

**What remains.** An upload that would take at most a quarter of a round is never preempted. So four credentials for each slot, at eight times the bandwidth, still keep all others out if they ask first.
A node cannot tell such a device from an honest one before its last byte. Any rule that lets honest uploads finish therefore lets enough credentials fill a finite number of slots, and can only raise that count.

**Test.** `uploads_that_never_finish_keep_no_device_out_of_a_round_under_its_floor`, and `preemption_among_slow_devices_lets_seven_of_eight_uploads_finish` for the cost. `a_series_of_uploads_that_never_finish_keeps_no_device_out` is the expected failure.

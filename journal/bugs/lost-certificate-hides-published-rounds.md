# One lost certificate made all later rounds count as aborted

**Found by** a model-run test of recoveries.

**How it showed.** The certificate of round 2 was lost, and round 4 was published and backed up. After a recovery from an empty ledger,
round 2 answered `round_in_gap`, and `audit` went on at round 1,000,001 and succeeded.

**Cause.** The gap began after the ledger's last outcome, here at round 1, and every round in a gap without a certificate counted as
aborted.

**Fix.** A gap begins after the latest certificate of the ledger, the restored backup, the stores that `restore` read, the replicas that
answer and a halt's witness. The new epoch archives that certificate. A recovery can still know too little, so a round in a gap answers
`outcome_lost` if the stores have a later certificate of its epoch. The simulation then showed that a lost member list gave inclusion and
receipt requests `unavailable` forever, because two caches wrapped its error and only one was unwrapped.

**Test.** `lost_certificate_before_a_published_round_is_not_reported_as_aborted` in `tests/service/histories.rs`.
`reverted_snapshot_halts_once_a_device_returns_its_witness` had asserted the false verdict, that its published round was in the gap, and now
fetches that round's certificate. For the same reason the simulation accepts `outcome_lost` as the final answer to a receipt whose round was
decided before every disk was reverted.
`lost_certificate_before_a_published_round_is_not_reported_as_aborted` fails without the fix.

**Cost.** A request for a round in a gap takes two more listings. The search for a later certificate ends at the first group of 1,000 rounds
without one.

`a_lost_certificate_inside_a_gap_hides_no_later_round` also runs `audit` and `suspects` across two such gaps. A client cannot find the later
certificates itself: the lost rounds can be thousands, and the gap is a million long.

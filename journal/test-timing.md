# Tests that pass on a loaded machine

## Problem

On a shared host, four of 866 tests failed and then passed when run again. Two had to fit 1,000 uploads into a round of 20 s, one
ran out of the client's 15 s of retries, and one met [a failover from a slow etcd member](etcd-client.md#a-slow-member-is-not-a-failed-one).
The simulator's tests had the same shape, and the verifier's repeated its round with 8, 32 and 128 s.

## Options

| Option | Result |
|---|---|
| Longer rounds | Every run pays for the slowest machine, and a slower one still fails. |
| Repeat with a longer round after an abort | It also hides an abort that is a bug. Removed from the verifier's test. |
| A round of an hour, ended by `onesum close` | Chosen wherever the deadline is not the subject. |
| The same inside the simulator: `close_rounds` | Chosen. Only the generator knows when every phone is done. |
| A round of an hour, whose clock the test moves | Chosen for the deadline itself. The clock is a ledger record, so the nodes need no test mode, and they still flush, extend and close. |

## The race with the deadline

That test required that some upload missed the round, and started one after the close, so the check could not fail. Now 150 uploads
are open at their aggregators before the deadline, and only their last bytes are timed. One ends before the deadline and must be in,
one ends after the close and must be out, and the others end in between.

## Failures

- Moving the clock to the deadline once left the outage test waiting: the nodes recorded the restart's extension only afterwards.
  A test now passes each extension until the round has closed.
- The crash-point test of finalization hung on two loaded cores, and looked like one more of these. It was not: a restart of all nodes had
  just begun to extend an overdue round too, and the test had to pass that extension. Passing every extension would hide a wrong
  one, so it passes only that.

## What still runs against real deadlines

The tests of `crates/onesum/tests/faults`, since their faults are scheduled against the deadline, and the simulator's test of two
aborted rounds of 5 s.

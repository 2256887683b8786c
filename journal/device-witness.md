# What a device remembers of the service

## Problem

A disk snapshot taken at 1,000 members and reverted after the round was published gave a second sum of the same round, without the one device
that had joined in between. Both results verified, and their difference was that update. A copy of a deployment from before its first start did
the same with every device's cooperation: the history named a round by task digest and number, which the copy shares, so `submit` prepared the same
update again. No software on the host can tell that its disk went back. Devices can.

Tests against two mock services reproduced both before the change: the reverted one got an upload and gave a receipt, and one update was prepared for
two descriptors.

## Where the check lives

| Option | Result |
|---|---|
| A step that the caller runs after `verify_reply` | Rejected. A program written for 0.2.0 would compile and have no witness. |
| `prepare_upload` takes an `OpenRound` | Rejected. It breaks the documented steps, and every simulation that derives its rounds. |
| `bind_model` returns a `BoundRound` that carries the certificates (chosen) | The documented steps compile unchanged and witness by default. A plain `Round` is still checked. |

The policy is a few functions on a `Witness`, without I/O. The Rust client runs them inside its retry loop, and the mobile binding between two
requests. The witness is in the device file, under the history's lock. A separate file for phones would have saved parsing the history at each step, but
`prepare_upload` would then have checked another witness than the one that `findRound` wrote.

A submission now replaces the device file up to three times instead of once: for a new outcome, for the descriptor, and for the attempt. One
combined write needs a wider `DeviceStore` interface, and [came later](interface-timings.md#the-gaps).

## What is refused

The first design refused only a round that is not above the latest outcome, or that has another descriptor. Two more cases turned up.

- A device can prepare for round 5 while round 4 is still being finalized, so its latest outcome is 3. A snapshot from round 4 would pass. It now also
  refuses a round below its descriptor's. An honest aggregator that offers such a round lags, and the upload would have ended in `round_closed`.
- A copy that has overtaken the device shows no old round, but its latest outcome can contradict the one that the device holds, or fail to name it. Both
  are refused.

A stored upload is checked before each send, but lookups stay allowed: the honest answer to them is the receipt. Only a reply that asks for the body shows that the
aggregator is behind, so only that one gets the witness.

An attempt from an earlier release has no descriptor digest. Matching it by round number would keep the leak for those updates, so it matches no round.
That costs a device at most the one update that was in flight during its upgrade.

## Lag or rollback

A device cannot tell them apart, so it treats both as a retryable failure of one URL, and sends the witness once to each. A rolled-back service then halts
and answers `unavailable`, which would have replaced the real cause in the final error. The retry loop therefore remembers the rollback.

The descriptor says in which round the device last prepared an upload, even one that never arrived. It is sent only when it is the evidence.

## Telling callers about a gap

A gap is about a million rounds long, and a task with models waits until its trainer assigns one to the first round after it.

| Option | Result |
|---|---|
| Followers skip it silently | Rejected. The trainer waits for an outcome, and the round waits for the trainer. |
| One aborted result per round | Rejected. A million iterations. |
| An error | Chosen in Rust, where a result holds a certificate and a gap has none. The follower advances past it. |
| One aborted result | Chosen in Python and on phones. The documented Android worker deletes a round only after its result, so an exception would have made it retry that round for ever. |

Python's iterators give the gap the number of its last round, so a loop that assigns `round_number + 1` is right without a change.

The chain is fetched only after a reply that needs it, from the aggregator that sent that reply. Fetching it before each operation would add a request to
every submission for an event that most tasks never have.

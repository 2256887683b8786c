# When a client believes an unsigned reply

## Problem

Thirteen bugs had one cause: a client acted for good on one aggregator's unsigned reply. Three codes were already confirmed with the other URLs. Every other final refusal, each negative lookup and each catalogue entry was believed at once.

A test now runs seven operations of the Rust client at two URLs. One URL replaces its replies, from each request on, with each error code, an old reply or silence. Before the change, 103 of those cases ended with a wrong result or an error; none does now. A second test does the same to a phone's job with error codes and silence, and found [another bug](bugs/phone-repeats-request-for-chain.md).

## Options

| Option | Requests after an honest refusal | Delay with one of two URLs down | Verdict |
|---|---|---|---|
| Add only `task_retired` and `unknown_task` to the absence claims | None for other codes | None for other codes | One aggregator still hides a receipt with `round_closed`, or fails any read with any of twelve codes |
| Treat every refusal as an absence claim | One at every URL, for each late device of a round | 15 s | The cost grows with the URLs, at the moment when a round closes |
| Confirm a refusal with one more URL | One | One failed request, or 3 s of silence | Chosen for refusals and negative lookups |
| Sign refusals | None | None | An aggregator's signature would not make its refusal true |

These figures follow from the policy; they were not timed.

## Decision

`RetryPolicy` has every rule, so the command line, Rust, Python, Kotlin and Swift share them. [The specification](../spec/device.md#retries) lists them. A claim that data does not exist goes to every URL, since believing it ends an audit. Any other refusal needs a second URL. A valid reply that may be outdated is *tentative*: a second URL may improve on it, and it outweighs every refusal.

A first version exempted `stale_round_keys` everywhere, since confirming it costs a body. The test showed that the code then failed every read, so only the reply to a body is exempt.

A submission to a named round could have been repeated as a whole during an outage. That would also repeat an upload that has spent its send budget, so only the steps before it get the long timeout.

## What remains

- Two lying URLs can confirm each other's refusal. A hostile aggregator could always make a device miss a round.
- An old reply for the open round is believed by a device that has witnessed nothing later and names no round. Its update then misses that round. Confirming it would double every submission's first request.
- Without a wait, a follower takes a minority's `outcome_pending` or `task_retired` for the end of the chain if all other URLs fail for 15 s. A minority's `result_expired` is believed in the same way.
- A phone believes one aggregator's claim that the evidence for a refund has expired, which costs only that refund.
- The reply to a delegate's request is not confirmed.

# Each `overloaded` cost a phone a whole body, on the same route

**Found** by a model-run test of clients: 12 refusals cost 168 MB.

**Cause.** Phones' HTTP stacks read the reply only after the body. The binding sent no `Onesum-Route`, and had no byte budget.

**Fix.** The cursor counts `overloaded` replies as the route, and has the Rust client's budget. Before a body of over 1 MiB is sent again from its
start, a `PUT` of only its last byte asks for admission: `wrong_offset` means that it would be admitted. The aggregator answers that request with
`overloaded` also when it has no staging slot, and no longer counts `wrong_offset` as a failed upload.

`Expect: 100-continue` was rejected: the review of the platforms found no phone's stack that waits for it, so it would help only the test's JVM.
A lookup that reports overload would need a second copy of the admission checks.

**Cost.** One round trip before a resend. The first body is still sent unasked, and a node can fill up between the probe and the body.

**Test.** `overloaded_changes_the_route_and_costs_one_byte_after_the_first_body`, `no_body_is_sent_after_the_send_budget`, and
`an_overloaded_round_under_the_floor_is_extended_once`. The first script counted a one-byte request as a body, so it was rerun counting bytes.
The third test fails without the aggregator's part of the fix.

# Long uploads that began before an overload wait over 3 s for their receipts (open)

**Found by.** The saturation benchmark, and a model of admission.

**How it showed.** A node is offered 250 uploads a second that take 3.5 to 35 s to send, and the replicas validate 50. The first of them wait over 3 s from their last byte to their receipt.

**Cause.** A node decides before the first byte, and the replicas get the work at the last.

**Why it stays.** This is an argument, and no further change was built. Suppose that `r` uploads a second were rightly admitted for their duration `d`, and that the replicas then slow to `c`.
Those uploads still complete at `r`, so the last waits about `d * (r / c - 1)`, whatever is admitted afterwards. At 11 s, a slowdown by a quarter exceeds 3 s. A node has only three other choices.

| Choice | Effect |
|---|---|
| Refuse complete uploads | Their devices send every byte again, and get their receipts later still |
| Read admitted uploads more slowly | The wait moves before the last byte, and no receipt comes sooner |
| Admit far less than the capacity | Healthy rounds lose devices |

A start without knowledge of the capacity is the same case: before the first validation, a node cannot tell 250 uploads a second at slow replicas from those at fast ones.

**Test.** `the_first_long_uploads_of_an_overload_get_their_receipts_within_3_seconds`, an expected failure.

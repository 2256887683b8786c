# Long uploads that began before an overload wait over 3 s for their receipts (open)

**Found by.** The saturation benchmark, and a model of admission.

**How it showed.** A node is offered 250 uploads a second that take 3.5 to 35 s to send, and the replicas validate 50. The first of them wait over 3 s from their last byte to their receipt.

**Cause.** A node decides before the first byte, and the replicas get the work at the last.

**Why it stays.** Suppose that `r` uploads a second were rightly admitted for their duration `d`, and that the replicas then slow to `c`.
Those uploads still complete at `r`, so the last waits about `d * (r / c - 1)`, whatever is admitted afterwards. At 11 s, a slowdown by a quarter exceeds 3 s. A node has only three other choices.

| Choice | Effect |
|---|---|
| Refuse complete uploads | Their devices send every byte again, and get their receipts later still |
| Read admitted uploads more slowly | The wait moves before the last byte, and no receipt comes sooner |
| Admit far less than the capacity | Healthy rounds lose devices |

A start without knowledge of the capacity is the same case: before the first validation, a node cannot tell 250 uploads a second at slow replicas from those at fast ones.

**Attempt: a slow start.** Until validations queue, the node admitted an initial number of arriving uploads, and one more for each validation that had not queued.
These are the first 40 s in the model of `admission/tests.rs`, whose uploads take 3.5 to 35 s. The rates are the offered uploads and the replicas' capacity, each a second.

| Initial limit | p99 at 250 and 50, s | p99 at 90 and 20, s | Refused at 90 and 400, of 3,600 | Refused at 250 and 400, of 10,000 |
|--:|--:|--:|--:|--:|
| None | 10.8 | 14.2 | 0 | 91 |
| 900 | 4.5 | 14.2 | 0 | 1,352 |
| 600 | 2.7 | 12.4 | 0 | 2,635 |
| 300 | 2.3 | 4.4 | 563 | 5,332 |
| 100 | 1.4 | 2.1 | 2,024 | 8,283 |

A limit of 600 passes the test, but not the same overload on slower replicas, and refuses a quarter of a healthy start. Each limit only suits one capacity, which the node does not know yet.
None helps if the replicas slow down later. A refusal can cost a device its round, and a late receipt does not, so the change was not kept.

**Test.** `the_first_long_uploads_of_an_overload_get_their_receipts_within_3_seconds`, an expected failure.

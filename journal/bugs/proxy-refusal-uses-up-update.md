# A proxy's refusal used up an update

**Found by.** A model-run test of the service behind proxies.

**Symptom.** An upload through nginx with its default limit got 413, and one through a proxy that chunks bodies got `wrong_length`. The update could then join no later round.

**Cause.** An update is tied to its round before it is sent. The aggregator demanded a `Content-Length`, although the task determines the length.

**Fix.** The aggregator accepts a chunked body. If the open round came through a proxy, `submit` first sends a lookup that announces the upload's `Content-Length`, and abandons it before
the first byte. It uses the upload's path, since a limit can depend on the path.

Releasing the update after a 413 that preceded the body looked simpler, and is unsafe. The server has the entry by then, and can have the enclave count it. That opens the commitment to a sum with this update.

**Cost.** Behind a proxy that names itself, each upload of over 64 KiB costs one more round trip and connection.

**Test.** `a_proxy_s_body_limit_leaves_the_update_unused` in the client's `sockets.rs`, and `a_chunked_body_gets_a_receipt_once_it_is_complete` in the aggregator. The script passed with real nginx and with a chunking proxy, and was then deleted.
`endless_requests_are_refused_under_a_memory_cap` now sends its 20 endless chunked bodies as 20 devices, since those of one device supersede each other.
`a_proxy_s_body_limit_leaves_the_update_unused` fails without the fix.

## Phones, and other callers of the separate steps

That check missed a proxy that does not name itself, and every caller whose HTTP stack cannot send headers alone.

| Option | Verdict |
|---|---|
| Send a body of zeros before a device's first upload | It doubles that upload, by 19 MB, in every deployment, to guard against one in which no upload works |
| Remember a 413, and refuse later updates | The first update is still lost |
| Free the update at the 413, as the expected failure demanded | Unsafe, as above |
| Free it once the round is certified as aborted for `too_few_members` | Chosen. The enclave has then released no key, and erased the round's secrets |

A hostile server can send 413 at will, but gains nothing: only the certificate frees the update, and only for the same descriptor. An attempt that sent zero in place of repeated tensors is never voided, since it
alone links its noisy values to them. `wrong_length` from an [earlier aggregator](current-client-fails-on-earlier-aggregator.md) counts as such a refusal too.

**Cost.** An optional field in version 6 of the device file, and version 3 of a phone's request id. Finding the open round reads the device file once more. After a refusal it waits for the outcome, for up to 15 s,
or three polls of 10 s on a phone.

**Test.** `only_a_certified_abort_without_a_release_frees_an_update_that_was_refused_for_its_size` replaces the expected failure. `tensors_that_a_proxy_refused_join_a_round_after_an_abort` covers `submit`, and
`an_update_that_a_proxy_refused_joins_a_round_after_an_abort` the mobile binding.

**What remains.** The update is used up like any that missed the deadline if the round has a sum after all, because the proxy was repaired in time and the device did not return. So it is if the proxy
closes the connection before the stack reads the 413.
A member list without the device [has since ended that](../budget-refunds.md): `an_update_that_was_refused_for_its_size_is_usable_after_a_sum_without_it`.

No fix for the first case was written. These were considered:

| Option | Verdict |
|---|---|
| Believe `not_member` | Unsafe: it is unsigned, so a server that did include the update could get it into a second sum |
| A proof of absence | The API has none, so it changes the protocol |
| Download the certified member list | Sound, at 10.9 MB for 40,000 members. Phones, which lack the early check, would need a new version of their request id. In a task with models the update is stale anyway once a sum has changed the model. |

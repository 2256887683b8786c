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

**What remains.** A proxy that does not name itself, or that counts bytes instead of reading the header, still uses the update up. So does any limit for a caller of the separate steps, such as
a phone, whose HTTP stack cannot send headers alone. No upload passes such a proxy, so the first test of a deployment shows it.

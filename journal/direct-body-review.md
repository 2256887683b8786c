# Review of the TLS stream and the direct body reader

## Problem

Every node accepts connections through [our own driver](direct-body.md) of rustls's unbuffered interface, with wrapped cipher suites. A model that had not written it
read it against the source of rustls 0.23.49.

## Checked

| Question | Answer |
|---|---|
| Can a peer forge a `Location`? | No. Under TLS 1.3 rustls takes application data only from the decrypter, which overwrites the spent tag. Only alerts and `change_cipher_spec` bypass it. The version is read before a call, and the call that negotiates it returns with the server's flight. |
| Can one point at stale bytes? | No. rustls returns after each record with plaintext, and the driver resolves it before it discards any input. |
| Split and coalesced handshake messages | rustls keeps offsets into the input and discards nothing until the last message, so `incomplete_input` preserves them. It is capped at 64 KiB. |
| Errors | The unbuffered interface does not latch a deframing error. `TlsSession::failure` does. |
| Key updates, renegotiation, warning alerts, empty records | rustls's counters still apply, and at most one reply of each kind waits, so a peer that never reads cannot grow `unsent`. |
| Early data | It is skipped by trial decryption, and never delivered. |
| Client certificates | The handshake ends only when both directions are open, which is after the client's `Finished`. |
| Request smuggling after a takeover | hyper gets no further byte, the reply has `Connection: close`, and a chunked body is never taken over. |
| Wake-ups and stalls | Every `Pending` has a waker at the socket, or waits for the same task. The direct phase has its own stall timer. |
| Erasure | The thread's buffer is erased. `unread` and hyper's buffer are freed without erasure, as the buffers of tokio-rustls were. |
| Non-temporal stores | Every copy ends with a fence. Other architectures use `copy_from_slice`. Nothing was run on aarch64. |

A seeded test now gives the stream and rustls's buffered interface the same writes, key updates and corruptions, at several record and packet sizes.
In its 400 cases they deliver the same plaintext and end with the same error.

## Found

While any byte of a body was expected, a read took up to 128 KiB. A small body followed by pipelined requests therefore left that much in `unread` for as long
as a long poll lasted, on top of the 112 KiB allowed for a connection. A read now takes at most 4 KiB more than the expected bytes.

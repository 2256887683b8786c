# Reading a body past hyper

## Problem

In [the profile](ingest-roofline.md), moving an upload from the socket to staging cost more than decrypting it. A TLS record was copied five times: to the
burst's buffer, in 4 KiB pieces to rustls's, to an allocation of rustls, to hyper's buffer and to staging. Two of those buffers belong to the connection, so they had left
the cache since its last burst. Each record also cost two polls of the whole connection.

## Options

Figures are ms per update on Zen 3, by [that page's method](ingest-roofline.md#method). Each is one run of variants side by side.

| Design | Copies | Result |
|---|---:|---|
| rustls's unbuffered interface under hyper | 5 | HTTP threads, user mode: 20.5 |
| **And the handler reads the stream itself** | 3 | 17.9 |
| **And cipher suites that leave the plaintext in place** | 2 | About 1 less, by subtraction. With [non-temporal stores](ingest-roofline.md#changes), the two remaining copies' user-mode part fell from 2.7 to 1.2 |
| Frames of `Bytes` from the stream, so that handlers do not change | 4 | Not built: rustls only lends its plaintext |
| A record layer of our own, which decrypts into staging | 1 | Not built. It would save the 0.7 ms of the last copy at most, and own key updates and alerts |
| Staging the ciphertext, so that an abandoned upload is never decrypted | 2 | Not built. An estimated 1 ms, but a prefix would hold its TLS session until it is resumed |
| Kernel TLS | 1 | The kernels here lack it |

## Design

- `TlsSession` processes every complete record of a read at once, in the thread's buffer. So a connection keeps only an incomplete record, a write never has to read
  first, and rustls handles key updates and alerts as it does behind tokio-rustls. The buffer is erased before another connection gets it, for 0.2 ms.
- hyper parses the head, and sends `100 Continue`. When it next reads, it has passed on all of the body that it holds, and the handler takes over.
- hyper has then miscounted the body, so **the connection closes after the reply.** Starting a second hyper connection on the stream would have kept it, but would also
  have to repeat hyper's rules for `Connection: close` and for shutdown. A phone's next request costs a handshake. So only an upload's handler takes over, and only above 1 MiB.
  The stores keep their connections.
- rustls 0.23 copies each decrypted record to a new allocation, also in its unbuffered interface. The wrapped suites write the plaintext's address and length over the record's
  spent tag, and rustls copies those 16 bytes. It is safe Rust: the reader checks the location against its own buffer. TLS 1.2 takes the copy.

## Wrong guesses

- I expected the in-place suites to save all 1.8 ms of the copy and the allocator. rustls's own code then rose from 0.15 to 0.5 ms, probably because it
  now takes the cache misses on each record's header.
- A download cannot skip a copy in the same way: rustls encrypts into an allocation of its own, and the unbuffered interface copies that once more. It was not timed.

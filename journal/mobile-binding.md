# The mobile binding

## Problem

A phone's operating system, not the app, runs a long upload, and may kill the app meanwhile. The reply then arrives in another
process. The Rust `Client` keeps its retry state in a future and its sockets in the process, so wrapping it would not survive that.

## Where a transfer's state lives

| Option | Result |
|---|---|
| Export the client's steps, and let each app store the ticket and write the retry loop | Not built. The order of writes, the choice of URL and the fallback from proof to list would exist in Kotlin and again in Swift, where nothing here can test them. |
| A state machine in Rust that saves its position after every reply | Not built. It costs two fsyncs a request, and a late reply to an older request needs sequence numbers. |
| **Facts in files, position in the request's id** | Chosen. The ticket, receipt, refusal and checked downloads are files. The URL index and failure count are text that the platform keeps with the request. Losing it costs one lookup. |

The first URL follows from the entry's digest, so a launch without any id still finds the aggregator that holds the prefix.
A download's next request follows from the files that exist, so a repeated or late reply needs no special case.

The backoff is not shared with `Client`: that one keeps a monotonic time for each URL, which means nothing in a later process.
Interpreting replies and checking files is shared.

## What building for phones found

- `std::fs::File::lock` is a stub on Android. The standard library for `aarch64-linux-android` (1.93.1) contains
  "lock() not supported", and the one for Linux does not. Every preparation would have failed there, and no test on Linux or
  under qemu could show it. The device file now calls `flock` through rustix.
- The client crate pulled in reqwest, rustls, aws-lc and tokio, which a background transfer never uses. They are now behind the
  `network` feature. The stripped x86-64 library is 2.4 MB.
- The Arm tests first ran every crypto test. Three that decode at `max_clients` or at every width each took over a minute under
  qemu, and the run was stopped after 9 minutes. They are skipped there; the vectors and the reference tests cover the same kernels.
- No Swift compiler was available in Debian 12 or conda-forge. A check with tree-sitter [missed a type error](bugs/swift-does-not-compile.md).

## Overhead against the Rust client

`make bench-mobile` on a 32-core AMD EPYC at a load average of 75 to 110, so single figures are noisy. Each cell is the median
ratio of alternating pairs, Kotlin over Rust, with a range where there were several runs. Arrays were borrowed buffers from the
start, so the cost of boxed lists was never measured.

| Version | Prepare, 1,000 values | Verify and decode, 1,000 | All four operations, 2,000,000 |
|---|--:|--:|--:|
| First | 1.15 | 1.34 | 0.99 to 1.06 |
| Device identity cached; `decodeMean` moved to the result, which saves a native call | 1.05 to 1.19 | 1.14 to 1.20 | 0.96 to 1.05 |
| Also the body written in place, which saves one of six fsyncs | 1.11 to 1.15 | 1.13 to 1.41 | 0.97 to 1.07 |

The last change was reverted: its gain was within the noise, and the two sides no longer did the same writes. The first two
changes touch different operations, so each column shows one alone, and neither gain is clear of the noise either.

The guess that the gap came from the disk was wrong. On tmpfs it remained: 3.8 ms against 2.8 ms for preparing 1,000 values.
It is a fixed 0.6 to 1 ms for preparing and 0.1 to 0.4 ms for verifying and decoding. JNA's marshalling of structures in code that
the JVM has not yet compiled is the likely cause, but it was not profiled. From 100,000 values on, every ratio was under 1.10.

`JAVA_TOOL_OPTIONS='-Xcomp -XX:TieredStopAtLevel=1'`, which compiles every method before it runs, supports that. In three runs on
an idle Zen 3, preparing 1,000 values cost 1.09 to 1.18 times Rust's time, or 0.6 to 1.5 ms more, and 1.05 to 1.09 times with that option.
Verifying cost 1.02 to 1.11 times, with no clear change. The benchmark keeps
the default, because a phone makes these calls once a round. The calls already use JNA's direct mapping, so removing the rest
would mean replacing UniFFI's generated code, for about 0.4 ms.

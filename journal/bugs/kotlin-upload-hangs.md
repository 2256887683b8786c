# A mobile upload blocked without end on a silent aggregator

**Found** by a model-run test of clients, with SIGSTOP, and for iOS by a model's review of Apple's documents.

**Cause.** `HttpURLConnection` has no write timeout and ignores interrupts. A background `URLSession` retries a silent host for seven days.

**Fix.** `UrlConnectionStack` runs a request on its own thread, and the caller gives up after 30 s without a completed write, or at an interrupt.
A watchdog that only calls `disconnect` was rejected by reading: closing a TLS socket on the JVM waits for the blocked write. Swift sets both timeouts.

**Cost.** A thread for each request. On the JVM with TLS, an abandoned one lives until its connection fails.

**Test.** `testSilentServerEndsUploadByTimeoutOrInterrupt` in `ApiTest.kt`, and the silent URL of `swift_phones_join_a_published_round`.
The first hangs without the write timeout.

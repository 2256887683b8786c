# The documented iOS and Android steps broke the platforms' rules

**Found** by a model's review of Apple's and Android's documents. Nothing here can run either, so no fix has run on a phone.

| Fault | Fix |
|---|---|
| iOS delays each task of a background session, by minutes | Transfers run in an ordinary session until the app calls `moveToBackground` |
| A silent host is retried for seven days | Both sessions have timeouts, and the app can configure them |
| The generated Kotlin calls `reachabilityFence`, which needs API level 28, not the documented 26 | `scripts/build-mobile` replaces it with an empty `synchronized` block |
| App Transport Security, 16 KB pages, R8, the module map, the privacy manifest, and WorkManager's backoff | The steps in `docs/mobile.md` |

**Cost.** An iOS app must call `moveToBackground` when its time ends. If it does not, the next launch resumes the upload.

**Test.** `swift_phones_join_a_published_round` runs the sample on Linux, and `findRound` in both sessions. It replaces a script that searched the source for two patterns.

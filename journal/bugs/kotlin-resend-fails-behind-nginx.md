# Behind nginx, Kotlin sent each resent body into a closed connection

**Found by.** A model-run test of phones behind load balancers.

**Symptom.** A phone sent ten bodies to a healthy service, and ended with `Unavailable`.

**Cause.** The aggregator answers the one-byte probe before its body. nginx then announces keep-alive and closes, and `HttpURLConnection` reused that connection for the body.

**Fix.** `UrlConnectionStack` sends `Connection: close` with every `PUT`, since any of them can get an early reply. The library does not add the header, which `java.net.http` forbids.

**Regression.** The header alone lost bodies behind a proxy that closes without repeating it, since the JVM then keeps the connection. A model-run test of overloads showed that. The stack now also disconnects.

**Cost.** One more connection after each `PUT`.

**Test.** `testUploadDoesNotKeepItsConnection` failed before the fix.

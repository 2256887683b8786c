# An idle task paged the operator

**Found by.** A model-run test of the alerts, with a real Prometheus.

**Symptom.** `OnesumReceiptRateLow` fired while the task awaited its model, after a round whose devices had all uploaded at its start.

**Cause.** The rate's six-minute window still held the rest of that round's intake time after its receipts had left it. No rule but the one for
aborts asked whether the task was idle, so a skipped round also raised `OnesumMemberCountFalling`.

**Fix.** Turning the first alert off while a model is awaited [only postponed it](resumed-task-pages.md). The rate now needs a whole round of intake in its window.
The second is off after four idle minutes: it waits five, and the short wait for a
model between two rounds must not restart that wait.

**Test.** "an idle task raises no alert after early uploads and a skipped round" in deploy/alerts.test.yml failed before the fix.

**Cost.** A task whose trainer always takes over 144 s has no rate, and pages only once its rounds abort.

**Left as it is.** A round that `onesum close` skips in the first five idle minutes raises the ticket `OnesumRoundAborted` until those have passed. That
round was aborted, and the metrics cannot tell it from one that no device reached.

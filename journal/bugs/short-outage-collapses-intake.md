# A short outage collapsed intake

**Found by.** A model-run test of overload.

**How it showed.** At 70% of the aggregators' CPU, two of four replicas paused for 15 s. Intake fell from 255 uploads a second to 1, and stayed there.

**Cause.** Each retry cost a TLS handshake. Handshakes had no limit, ran in the order of arrival, and also served peers that had left, so they displaced the admitted uploads.

**Fix.** Handshakes get only the CPU time that open connections and background jobs leave, the newest first. A refusal reads no ledger, and keeps its connection if the body is small. [The measurements](../overload-collapse.md).

**Cost.** A node with a saturated CPU leaves the excess connections without a reply, including health checks.

**Test.** `a_refused_upload_is_retried_on_the_same_connection`, `an_unread_body_is_never_taken_for_a_request`, and those of `handshake_queue.rs`.

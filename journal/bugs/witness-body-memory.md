# A body that arrived a byte at a time exhausted memory

A model-run test of intake found it.

**How it showed.** Sixteen connections without a credential sent `POST TASK/witness` bodies one byte per segment. They took an aggregator with a
budget of 512 MiB to 1,545 MiB.

**Cause.** `axum::body::to_bytes` keeps every frame until the body ends. A frame refers to hyper's read buffer, so each byte kept 8 KiB. The limit
counted only the payload. `PUT .../model` had the same call, and the launcher had it through the `Bytes` extractor.

**Fix.** These three and the model file's upload use `onesum_transport::read_body`, which copies each frame and drops it. Updates and the store's
blobs were already copied. With 64 such connections the aggregator's peak is now 34 MiB.

**Test.** `no_frame_of_a_body_keeps_its_read_buffer` counts the live frames of both public calls.
The test fails without the fix.

**Cost.** One copy of a body that arrived in one frame.

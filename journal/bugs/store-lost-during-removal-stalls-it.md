# `remove-store` stalled if its store stopped answering during the copy

**Found by** a model-run test of the operator's tools, which paused the store 8 s after the command's start.

It has the cause, the fix and the test of [the slow restore](silent-store-stalls-restore.md).

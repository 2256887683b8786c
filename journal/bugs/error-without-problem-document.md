# Four replies broke the HTTP API's rules

**Found** by a model-run check of recorded requests, and a reading of the handlers.

| Request | Before | Cause | Now |
|---|---|---|---|
| A method that the route lacks | 405 with an empty body | The router had no fallback for methods | `method_not_allowed` |
| `If-None-Match` for an absent model | 304 | The tag came from the path, and nothing was looked up | `model_not_published` |
| `If-Range` with another tag | 206 | The header was ignored | The whole file |
| A range past the end | 200 | It counted as malformed | 416 `range_not_satisfiable`, with the size |

**Test.** Each row has a test in the aggregator's `tests/results.rs` that failed before the fix. An earlier test there expected the 200.

**Cost.** A 304 for a model that is not cached reads the file. By their source, clients of 0.3.0 handle 416: the Rust one checks its prefix as the whole file, and the mobile one starts again.

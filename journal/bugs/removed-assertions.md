# Two changes removed checks instead of keeping them

**Found** by a reading of the history.

| Check | Why it was lost | Now |
|---|---|---|
| The example learns like unquantized training | 5701230 rewrote the example without its baseline | `test_the_next_word_model_learns_like_the_unquantized_baseline` repeats the plain variant's two rounds without onesum. The losses must agree within 0.001, as before |
| Kotlin fetches models from the cache, and the open round from an aggregator | It failed, and f935cad dropped both paths | `killed_phones_join_a_published_round` checks them, and the upload's destination |

**Cause of that failure.** The test discarded the app's output while it waited to kill it, so its log lacked those requests. The restored check failed the same way
until the test logged them. A missing request also counted as one to an aggregator, and now fails. The product was correct in both cases.

**Cost.** About 35 s of tests.

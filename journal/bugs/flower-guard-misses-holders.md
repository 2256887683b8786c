# The Flower guard missed two kinds of holder

**Found by.** A model-run test of Flower's guards.

**Symptom.** It accepted an unsuitable strategy in a NumPy object array or behind a weak reference.

**Cause.** It walked `gc.get_referents`, which follows neither. It also skipped untracked objects, and a `dict` or tuple that holds only arrays is one.

**Fix.** It follows both explicitly, also structured arrays, weak methods and weak collections, and skips only scalars.

**Cost.** None.

**Test.** All eight cases of `test_a_strategy_is_found_where_the_garbage_collector_does_not_look` failed before the fix. The script that first showed it passed, and was then deleted.

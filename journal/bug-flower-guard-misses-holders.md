# The Flower guard misses two kinds of holder

**Found by.** A model-run test of Flower's guards. It is open, and no fix has been tried.

**Symptom and cause.** The guard walks `gc.get_referents`, which follows neither a NumPy object array nor a weak reference, so it accepts an unsuitable strategy behind one.

**Fix to try.** Walk those two explicitly.

**Test.** The expected failure `reproductions/training/flower-guard-misses-holders.py`.

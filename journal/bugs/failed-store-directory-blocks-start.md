# No aggregator started while one store's mount had failed

**Found by.** A model-run test with a FUSE mount over one of three store directories.

**Symptom.** Each start ended with "cannot apply the Landlock ruleset".

**Cause.** The directory could be opened as a path, but a rule needs its type too, and that error was fatal.

**Fix.** A directory whose type cannot be read gets no rule. The check for replaced directories already covers its return.

**Test.** `reproductions/recovery/failed-store-directory-blocks-start.py`, which fails with the programs of 650c5a4.

A mount that never answers was [another bug](hung-store-directory-blocks-start.md).

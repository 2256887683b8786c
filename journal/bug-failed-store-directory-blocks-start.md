# No aggregator started while one store's mount had failed (open for a hung mount)

**Found by.** A model-run test with a FUSE mount over one of three store directories.

**Symptom.** Each start ended with "cannot apply the Landlock ruleset".

**Cause.** The directory could be opened as a path, but a rule needs its type too, and that error was fatal.

**Fix.** A directory whose type cannot be read gets no rule. The check for replaced directories already covers its return.

**Test.** `reproductions/recovery/failed-store-directory-blocks-start.py`, which fails with the programs of 650c5a4.

## What remains

If the mount never answers, the start waits for it. A timeout needs a second thread, and one that starts before the confinement stays outside it, beside the enclaves' secrets.
A probe in a child process would avoid that, and was not tried: the stores' bindings and the check for replaced directories would need it too.

**Test.** `reproductions/recovery/hung-store-directory-blocks-start.py`, an expected failure.

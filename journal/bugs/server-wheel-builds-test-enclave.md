# The package onesum-server could not be installed

**Cause.** maturin built every binary of the crate `onesum`, including the enclave of its tests, without the feature that this binary requires. pip failed after the whole release build.
CI lays out the packages from development builds, so it never calls maturin.

**Fix.** `targets` in the package's `pyproject.toml` names the one binary.

**Test.** `scripts/check-installation`. Its installation from a git URL was run by hand, before and after the fix.

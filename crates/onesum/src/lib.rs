//! Empty. The tests enable `test-binaries` by depending on this package, which needs a library.

//! The enclave for this package's tests, which Cargo cannot give another package's binary.

use onesum_enclave::run as main;

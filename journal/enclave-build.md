# Building the enclave alone and reproducibly

## Problem

The binary belonged to the command line's package, so Cargo compiled it with that package's features, among them the test keys.
It also embedded the builder's Cargo directory, so nobody else could rebuild its measurement.

## Options

| Option | Assessment |
|---|---|
| A build script of `onesum` that runs Cargo and embeds the result | Keeps one `cargo install`, but needs the sibling packages' sources, which a registry install lacks. |
| A workspace of its own | Rules out unification, but needs a second lock file, and Cargo identifies a path dependency outside the workspace by its absolute path. |
| The library's package, built by a command that selects only it | Chosen. `make install` keeps installation at one command. |

Only the last was built. Third-party crates under the enclave, without macros, fell from 63 to 54.

Cargo cannot give a test another package's binary. Running Cargo from the tests would compile the dependencies again, and using whatever is in the
target directory would test a stale binary. So the tests build the same entry point under another name.

## Randomness

Batch verification drew its coefficients from the thread's generator. Passing a seed down from the boot secret would have changed every
caller. They are now expanded from a hash of all keys, digests and signatures in the batch, which needs no secret. A forger gets one
attempt at about 2^-128 for each hash that it computes.

# The Swift binding did not compile

**Found** by a model-run trial with `swiftc` 6.0.3. `ModelFile`, `RoundResult` and `WeightedMean` did not conform to their protocols, and the sample failed in language mode 6.

**Cause.** For a `&mut [u8]` parameter, UniFFI 0.33 writes `inout Data` in the class and `Data` in the protocol. CI only parsed the sources, with tree-sitter.

**Fix.** `scripts/build-mobile` corrects the protocols. `scripts/build-swift-test` compiles the binding and the sample, which it takes from `docs/mobile.md`.
Debian 12 and conda-forge have no Swift, so it unpacks Debian 13's packages and runs the compiler with that root directory. `debootstrap` would also configure a base system, which is not needed.

**Cost.** 2.5 GB under `.tools`. The installation takes about a minute, beside the build of the native library.

**Test.** `swift_phones_join_a_published_round`. The code that needs Apple's frameworks has still never been compiled.

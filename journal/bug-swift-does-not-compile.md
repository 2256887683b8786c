# The Swift binding did not compile

**Found** by a model-run trial with `swiftc` 6.0.3. `ModelFile`, `RoundResult` and `WeightedMean` did not conform to their protocols.

**Cause.** For a `&mut [u8]` parameter, UniFFI 0.33 writes `inout Data` in the class and `Data` in the protocol.

**Fix.** `scripts/build-mobile` corrects the protocols. `Onesum.swift` then passes `swiftc -typecheck` 6.0.3 on Linux, in language modes 5 and 6.

**Test.** `check_swift.py` compares each protocol with the classes, and reported those three methods before the fix. CI runs no Swift compiler:
Debian 12 has none, and a Debian 13 root with one takes gigabytes.

**Cost.** None. `BackgroundTransfers.swift` needs Apple's frameworks, and has still never been compiled.

// swift-tools-version: 6.0
// scripts/build-xcframework and scripts/build-mobile add the generated sources and the native library to a copy.
import PackageDescription

#if os(Linux)
let nativeLibrary = Target.systemLibrary(name: "OnesumFFI")
let linkerSettings: [LinkerSetting] = [.linkedLibrary("onesum_mobile")]
#else
let nativeLibrary = Target.binaryTarget(name: "OnesumFFI", path: "OnesumFFI.xcframework")
let linkerSettings: [LinkerSetting] = []
#endif

let package = Package(
    name: "Onesum",
    platforms: [.iOS(.v15)],
    products: [.library(name: "Onesum", targets: ["Onesum"])],
    targets: [
        nativeLibrary,
        .target(name: "Onesum", dependencies: ["OnesumFFI"], resources: [.copy("PrivacyInfo.xcprivacy")], linkerSettings: linkerSettings),
    ]
)

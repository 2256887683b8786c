// swift-tools-version: 6.0
// scripts/build-swift-test builds a copy of this package beside the library's.
import PackageDescription

let package = Package(
    name: "Phones",
    dependencies: [.package(path: "../swift")],
    targets: ["JobPhone", "StepPhone"].map { .executableTarget(name: $0, dependencies: [.product(name: "Onesum", package: "swift")]) }
)

//! Each release has its own number, which everything that it ships reports.

use crate::support::Workspace;

const RELEASE: &str = env!("CARGO_PKG_VERSION");

#[test]
fn program_packages_and_changelog_have_the_workspace_version() {
    let output = Workspace::new().expect_success("--version");
    assert_eq!(output, format!("onesum {RELEASE}\n"));

    let parse_toml = |text: &str| text.parse::<toml::Table>().unwrap();
    let verifier = parse_toml(include_str!("../../../../verifier/pyproject.toml"));
    assert_eq!(verifier["project"]["version"].as_str(), Some(RELEASE));
    // maturin then takes the wheel's version from Cargo.
    let wheel = parse_toml(include_str!("../../../../bindings/python/pyproject.toml"));
    assert_eq!(wheel["project"].get("version"), None);
    for manifest in [
        include_str!("../../../../bindings/python/Cargo.toml"),
        include_str!("../../../../bindings/mobile/Cargo.toml"),
        include_str!("../../../onesum-aggregator/Cargo.toml"),
        include_str!("../../../onesum-enclave/Cargo.toml"),
    ] {
        let version = &parse_toml(manifest)["package"]["version"];
        assert_eq!(version["workspace"].as_bool(), Some(true));
    }

    let mut lines = include_str!("../../../../CHANGELOG.md").lines();
    assert_eq!(
        lines.find_map(|line| line.strip_prefix("## ")),
        Some(RELEASE)
    );
}

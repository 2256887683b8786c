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

#[test]
fn enclave_binary_of_an_earlier_build_is_not_pinned_and_migrate_replaces_it() {
    let workspace = Workspace::with_deployment("");
    let path = "task/enclave-2/onesum-enclave";
    let read_binary = || std::fs::read(workspace.resolve(path)).unwrap();
    let expected = read_binary();
    std::fs::remove_file(workspace.resolve(path)).unwrap();
    workspace.write_file(path, format!("\0onesum-enclave release {RELEASE}\0"));
    for option in ["", "--activate"] {
        let command = format!("upgrade-enclave task --binary {path} {option}");
        workspace.expect_failure(&command, 1, &format!("is of release {RELEASE},"));
    }
    assert!(workspace.expect_success("migrate task").contains(path));
    assert!(read_binary() == expected);
    assert!(
        workspace
            .expect_success("migrate task")
            .contains("up to date")
    );
}

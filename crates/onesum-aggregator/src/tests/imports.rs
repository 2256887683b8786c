//! The files of this crate import each other without a cycle.

#[test]
fn no_file_imports_another_in_a_cycle() {
    let files = onesum_testing::check_imports(env!("CARGO_MANIFEST_DIR"));
    assert!(
        files
            .iter()
            .any(|file| file.ends_with("ingest/staging/spill.rs"))
    );
}

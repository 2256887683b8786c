//! `onesum enroll`.

use std::fs;

use onesum_client::{DeviceFile, DeviceStore};
use onesum_protocol::{Credential, Document, SigningKey};

use crate::support::{Workspace, get_mode, list_files};

#[test]
fn each_device_gets_a_private_file_and_earlier_ones_are_kept() {
    let workspace = Workspace::with_deployment("");
    workspace.expect_success("enroll task --count 20 --output devices");
    workspace.expect_success("enroll task/ --count 5 --output devices/");
    let paths = list_files(&workspace.resolve("devices"));
    assert_eq!(paths.len(), 25);
    let enrolment_key = workspace.read_trust().task.parameters().enrolment_key;
    for path in paths {
        assert_eq!(get_mode(&path), 0o600);
        let file = DeviceFile::open(&path).unwrap();
        assert!(file.device().credential().is_issued_by(enrolment_key));
        assert_eq!(
            path.file_stem().unwrap(),
            file.device().id().to_string().as_str()
        );
    }
}

#[test]
fn own_public_key_gets_a_credential_with_the_same_id_each_time() {
    let workspace = Workspace::with_deployment("");
    let public_key = SigningKey::generate().public_key();
    let path = workspace.expect_success(&format!(
        "enroll task --public-key {public_key} --output devices"
    ));
    let credential =
        Credential::from_bytes(&fs::read(workspace.resolve(path.trim())).unwrap()).unwrap();
    assert_eq!(credential.enrolment.device_key, public_key);
    assert!(credential.is_issued_by(workspace.read_trust().task.parameters().enrolment_key));
    let command = format!("enroll task --public-key {public_key} --output devices");
    assert_eq!(workspace.expect_success(&command), path);
    assert_eq!(list_files(&workspace.resolve("devices")).len(), 1);
}

#[test]
fn invalid_requests_enrol_nothing() {
    let workspace = Workspace::with_deployment("");
    let weak_key = "00".repeat(32);
    workspace.expect_failure(
        &format!("enroll task --public-key {weak_key} --output devices"),
        2,
        "not a strong",
    );
    workspace.expect_failure("enroll task --count 0 --output devices", 2, "1 or more");
    workspace.expect_failure(
        "enroll task --public-key zz --output devices",
        2,
        "expected 64 hexadecimal digits",
    );
    workspace.expect_failure("enroll task --output devices", 2, "--count");
    workspace.expect_failure(
        "enroll missing --count 1 --output devices",
        1,
        "onesum init",
    );
    workspace.write_file(
        "task/authority/enrolment.key",
        SigningKey::generate().to_file_bytes(),
    );
    workspace.expect_failure(
        "enroll task --count 1 --output devices",
        1,
        "not the enrolment_key",
    );
    assert!(!workspace.resolve("devices").exists());
}

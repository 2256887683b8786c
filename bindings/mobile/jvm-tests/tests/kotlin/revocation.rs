//! A Kotlin phone refuses a server certificate that the policy has revoked, and follows each TLS rotation.

use std::process::Command;
use std::time::Duration;

use onesum_mobile::ParticipantConfig;

use crate::live_round::create_cluster;
use crate::support::jvm::{Jvm, build_target_path, write_inputs};
use crate::support::{build_config, build_schema};

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn a_revoked_certificate_and_a_wrong_host_name_are_refused() {
    let (directory, schema) = (tempfile::tempdir().unwrap(), build_schema(1));
    let mut cluster = create_cluster(&directory.path().join("task"), &schema, true);
    cluster.start_all().unwrap();
    let ready = cluster.wait_until_ready(Duration::from_secs(120));
    (tokio::runtime::Runtime::new().unwrap().block_on(ready)).unwrap();
    let revocation = Command::new(build_target_path("debug/onesum"))
        .args("revoke-node task --certificate task/aggregator-2/server.pem".split(' '))
        .current_dir(&directory)
        .status();
    assert!(revocation.unwrap().success());

    let urls = Vec::from_iter(cluster.get_aggregator_urls().into_iter().map(String::from));
    let config = ParticipantConfig {
        urls: urls[..1].into(),
        ..build_config(directory.path(), cluster.get_trust(), &schema)
    };
    write_inputs(directory.path(), &config, &[]);
    let misnamed_url = urls[0].replace("127.0.0.1", "other.test");
    let arguments = [&urls[0], &urls[2], &misnamed_url].map(String::as_str);
    let mut app = Jvm::start("RevocationTest", directory.path(), &arguments);
    for expected in ["200", "certificate is revoked", "other.test"] {
        let line = app.read_line().unwrap();
        assert!(line.contains(expected), "{line}");
    }
}

#[test]
#[ignore = "needs a JVM; run make test-mobile"]
fn a_new_phone_with_the_first_trust_file_follows_seven_rotations() {
    let (directory, schema) = (tempfile::tempdir().unwrap(), build_schema(1));
    let mut cluster = create_cluster(&directory.path().join("task"), &schema, true);
    cluster.start_all().unwrap();
    let ready = cluster.wait_until_ready(Duration::from_secs(120));
    (tokio::runtime::Runtime::new().unwrap().block_on(ready)).unwrap();
    let url = String::from(cluster.get_aggregator_urls().remove(0));
    for rotation_number in 1..=7 {
        for step in [None, Some("--retire")] {
            let rotation = Command::new(build_target_path("debug/onesum"))
                .args(["rotate-tls-authority", "task"].into_iter().chain(step))
                .current_dir(&directory)
                .status();
            assert!(rotation.unwrap().success());
        }
        let phone_directory = tempfile::tempdir().unwrap();
        let config = ParticipantConfig {
            urls: vec![url.clone()],
            ..build_config(phone_directory.path(), cluster.get_trust(), &schema)
        };
        write_inputs(phone_directory.path(), &config, &[]);
        let line = Jvm::start("RevocationTest", phone_directory.path(), &[&url]).read_line();
        assert_eq!(line.as_deref(), Some("200"), "rotation {rotation_number}");
    }
}

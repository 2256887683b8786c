//! A Kotlin and a Swift phone enrol, find a task by name, and follow new keys and a new replica with their first trust file.

use std::fs;
use std::process::Command;
use std::time::Duration;

use onesum_client::{Client, DeviceFile};
use onesum_cluster::{Cluster, Enroller, InitOptions, Role};
use onesum_protocol::{Document, RoundNumber};
use onesum_testing::wait_until;

use crate::support::jvm::{Jvm, build_target_path};

#[test]
#[ignore = "needs a JVM and a Swift compiler; run make test-mobile"]
fn phones_follow_a_named_task_through_new_keys_and_a_new_replica() {
    let (directory, runtime) = (
        tempfile::tempdir().unwrap(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    let (root, program) = (directory.path(), build_target_path("debug/onesum"));
    let options = InitOptions {
        dimension: 1,
        round_seconds: 3_600,
        has_enrolment_server: true,
        ..InitOptions::default()
    };
    let mut cluster = Cluster::create(&root.join("task"), &program, options).unwrap();
    let start_nodes = |cluster: &mut Cluster| {
        cluster.start_all().unwrap();
        (runtime.block_on(cluster.wait_until_ready(Duration::from_secs(120)))).unwrap();
    };
    let spawn_command = |arguments: &str| {
        (Command::new(&program)
            .args(arguments.split(' '))
            .current_dir(root)
            .spawn())
        .unwrap()
    };
    let run_command = |arguments: &str| assert!(spawn_command(arguments).wait().unwrap().success());
    start_nodes(&mut cluster);
    run_command("task create task de --dimension 3");

    let phones = ["kotlin", "swift"].map(|name| root.join(name));
    let server = (cluster.get_nodes().iter()).find(|node| node.role == Role::Enrolment);
    let urls = Vec::from_iter(cluster.get_aggregator_urls().into_iter().map(String::from));
    let token = fs::read_to_string(root.join("task/authority/enrolment.token")).unwrap();
    for phone in &phones {
        fs::create_dir(phone).unwrap();
        for (name, contents) in [
            ("trust.toml", cluster.get_trust().to_toml()),
            ("urls.txt", urls.join("\n")),
            ("enrolment-url.txt", server.unwrap().url.to_string()),
            ("token.txt", token.trim().into()),
        ] {
            fs::write(phone.join(name), contents).unwrap();
        }
    }
    let join_round = |round: u64, expected_rounds: &str| {
        let mut swift = Command::new(build_target_path("mobile/swift-phone"));
        let mut apps = [
            Jvm::start("TaskPhone", &phones[0], &[]),
            Jvm::spawn_command(swift.arg(&phones[1]).args(["1", "task"])),
        ];
        for app in &mut apps {
            assert_eq!(app.read_line(), Some(format!("saved {round}")));
        }
        run_command(&format!(
            "close {round} --task de --config task/aggregator-0/config.toml"
        ));
        for app in &mut apps {
            assert_eq!(app.read_line(), Some(format!("included {expected_rounds}")));
        }
    };
    join_round(1, "[1]");

    for command in [
        "rotate-receipt-key task",
        "rotate-receipt-key task --activate",
        "rotate-enrolment-key task",
    ] {
        run_command(command);
    }
    for index in 0..urls.len() {
        cluster.kill(&format!("aggregator-{index}")).unwrap();
    }
    start_nodes(&mut cluster);
    let mut replacement = spawn_command("replace-replica task 0");
    wait_until("the replica is replaced", || {
        cluster.load_added_nodes().unwrap();
        let _ = cluster.start("enclave-0-1");
        replacement.try_wait().unwrap().is_some()
    });
    assert!(replacement.wait().unwrap().success());
    let enroller = Enroller::open(cluster.get_directory()).unwrap();
    for phone in &phones {
        let key = DeviceFile::read_public_key(phone.join("state/device.json")).unwrap();
        fs::write(
            phone.join("credential"),
            enroller.issue_credential(key).unwrap().to_bytes(),
        )
        .unwrap();
    }
    join_round(2, "[1, 2]");

    let client = Client::new(cluster.get_trust().clone(), cluster.get_aggregator_urls()).unwrap();
    let client = runtime.block_on(client.for_task("de")).unwrap();
    for phone in &phones {
        let device = DeviceFile::open(phone.join("state/device.json")).unwrap();
        let device = onesum_client::DeviceStore::device(&device);
        let receipt = (runtime.block_on(client.fetch_receipt(RoundNumber(2), device.id())))
            .unwrap()
            .unwrap();
        assert!(receipt.verify(&cluster.get_trust().receipt_keys).is_err());
        assert!(
            !cluster
                .get_trust()
                .task
                .accepts_credential(device.credential())
        );
    }
}

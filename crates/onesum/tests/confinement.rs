//! What a confined aggregator can reach. The test changes the working directory, so it has a
//! process of its own.

#[path = "support/program.rs"]
mod program;

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use onesum_aggregator::AggregatorConfig;
use onesum_cluster::{Cluster, Confinement, InitOptions, confine_aggregator, read_toml};
use program::get_program;

#[tokio::test]
async fn aggregator_reaches_only_its_own_files() {
    let directory = tempfile::tempdir().unwrap();
    let options = InitOptions {
        dimension: 100,
        aggregator_count: 2,
        ..InitOptions::default()
    };
    let mut cluster = Cluster::create(directory.path(), Path::new(get_program()), options).unwrap();
    cluster.start_all().unwrap();
    cluster
        .wait_until_ready(Duration::from_secs(120))
        .await
        .unwrap();
    let sealed_state = fs::read_dir(cluster.get_data_directory("enclave-0"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();

    std::env::set_current_dir(directory.path().join("aggregator-0")).unwrap();
    let config: AggregatorConfig = read_toml(Path::new("config.toml")).unwrap();
    let confined_thread = thread::spawn(move || {
        let confinement = confine_aggregator(&config).unwrap();
        if confinement == Confinement::Unsupported {
            return confinement;
        }
        for path in [
            sealed_state.to_str().unwrap(),
            "../enclave-0/platform.key",
            "../enclave-0/server.key",
            "../authority/enrolment.key",
            "../authority/tls-authority.key",
            "../aggregator-1/client.key",
        ] {
            assert_eq!(
                fs::read(path).unwrap_err().kind(),
                ErrorKind::PermissionDenied,
                "{path}"
            );
        }
        for path in [
            "../trust.toml",
            "config.toml",
            "../enclave-0/onesum-enclave",
            "../nodes.toml",
        ] {
            assert_eq!(
                fs::write(path, "").unwrap_err().kind(),
                ErrorKind::PermissionDenied,
                "{path}"
            );
        }
        assert!(fs::hard_link("../enclave-0/platform.key", "data/link").is_err());
        fs::read("receipt.key").unwrap();
        fs::write("data/spill", "").unwrap();
        fs::create_dir("../storage/replacement").unwrap();
        confinement
    });
    if confined_thread.join().unwrap() == Confinement::Unsupported {
        let log = fs::read_to_string(cluster.get_log_path("aggregator-0")).unwrap();
        return assert!(log.contains("not confined"), "{log}");
    }

    // Landlock sets `no_new_privs`, so a thread without it would have started before the confinement.
    for thread in fs::read_dir(format!(
        "/proc/{}/task",
        cluster.get_pid("aggregator-0").unwrap()
    ))
    .unwrap()
    {
        if let Ok(status) = fs::read_to_string(thread.unwrap().path().join("status")) {
            assert!(status.contains("NoNewPrivs:\t1"), "{status}");
        }
    }
}

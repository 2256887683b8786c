//! A round whose blobs are in an S3 bucket, on MinIO with TLS under a private authority.

use std::fs;
use std::process::{Command, Stdio};

use onesum_cluster::Backend;
use onesum_storage::{BucketConfig, StoreAddress};
use onesum_testing::find_program;
use onesum_transport::pki::{Authority, CertificateUsage};

use crate::harness::{AGGREGATORS, FLOOR, Service, build_options};
use crate::support::{ChildGuard, Workspace};

const ACCESS_KEY_ID: &str = "test-access-key";
const SECRET_ACCESS_KEY: &str = "test-secret-key";

pub fn start_minio(workspace: &Workspace) -> (ChildGuard, BucketConfig, StoreAddress) {
    let authority = Authority::generate().unwrap();
    let issued = authority
        .issue(&["127.0.0.1".into()], CertificateUsage::Server)
        .unwrap();
    // MinIO adopts a directory in its data directory as a bucket.
    fs::create_dir_all(workspace.resolve("minio/data/blobs")).unwrap();
    workspace.write_file("minio/public.crt", &issued.certificate_pem);
    workspace.write_file("minio/private.key", &issued.private_key_pem);
    workspace.write_file("s3-authority.pem", authority.certificate_pem());
    workspace.write_file("s3-secret", SECRET_ACCESS_KEY);
    let address = format!("127.0.0.1:{}", workspace.get_base_port());
    let process = Command::new(find_program("minio"))
        .current_dir(workspace.resolve("minio"))
        .env_clear()
        .env("HOME", workspace.resolve("minio"))
        .env("MINIO_ROOT_USER", ACCESS_KEY_ID)
        .env("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY)
        .envs(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"].map(|name| (name, "off")))
        .args([
            "server",
            "--quiet",
            "--certs-dir",
            ".",
            "--address",
            &address,
            "data",
        ])
        .stdout(Stdio::null())
        .spawn();
    let config = BucketConfig {
        endpoint: format!("https://{address}").parse().unwrap(),
        region: "us-east-1".into(),
        bucket: "blobs".into(),
        access_key_id: ACCESS_KEY_ID.into(),
        secret_access_key_file: workspace.resolve("s3-secret"),
        authority: Some(workspace.resolve("s3-authority.pem")),
        omit_checksum: false,
    };
    let address = StoreAddress::from_bucket(&config.endpoint, &config.bucket, "task");
    (ChildGuard(process.unwrap()), config, address)
}

#[tokio::test(flavor = "multi_thread")]
async fn round_is_published_from_checkpoints_in_a_bucket() {
    let mut service = Service::create(build_options(Backend::Local));
    let (_minio, bucket, address) = start_minio(&service.workspace);
    for name in AGGREGATORS {
        service.edit_aggregator_config(name, |config| config.buckets = vec![bucket.clone()]);
    }
    service.edit_storage_plan(|plan| {
        plan.stores.truncate(1);
        plan.stores[0].address = address.clone();
    });
    // A proxy in the environment must not receive requests for the loopback server.
    service
        .cluster
        .set_environment_variable("NO_PROXY", "127.0.0.1");
    service.start_nodes().await;
    let cohort = service.fill_round(1, FLOOR).await;
    service.kill_nodes(&AGGREGATORS);
    service.start_nodes().await;
    service.publish_round(&cohort).await;
    assert!(
        service
            .workspace
            .resolve("minio/data/blobs/task/results/1")
            .is_dir()
    );
    assert!(!service.workspace.resolve("task/storage/blobs-0").exists());
}

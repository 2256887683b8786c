//! A MinIO server with one bucket, on TLS under a private authority.

use std::fs;
use std::time::Duration;

use onesum_cluster::PortReservation;
use onesum_storage::BucketConfig;
use onesum_testing::wait_until_async;
use onesum_transport::build_client;
use tempfile::TempDir;
use url::Url;

use super::process::{Process, build_command};
use super::tls::Certificates;

const ACCESS_KEY_ID: &str = "test-access-key";
const SECRET_ACCESS_KEY: &str = "test-secret-key";

pub struct MinioServer {
    pub config: BucketConfig,
    process: Process,
    _certificates: Certificates,
    directory: TempDir,
    _ports: PortReservation,
}

impl MinioServer {
    pub async fn start() -> Self {
        let certificates = Certificates::generate();
        let client = build_client(Some(&certificates.client)).unwrap();
        let mut server = Self::spawn(certificates);
        let health_url = server.config.endpoint.join("minio/health/cluster").unwrap();
        wait_until_async("MinIO has started or exited", async || {
            let response = client
                .get(health_url.clone())
                .timeout(Duration::from_secs(5))
                .send()
                .await;
            server.process.has_exited() || response.is_ok_and(|response| response.status() == 200)
        })
        .await;
        let log = fs::read_to_string(server.directory.path().join("log")).unwrap();
        assert!(!server.process.has_exited(), "MinIO did not start:\n{log}");
        server
    }

    fn spawn(certificates: Certificates) -> Self {
        let directory = TempDir::new().unwrap();
        let root = directory.path();
        // MinIO adopts a directory in its data directory as a bucket.
        fs::create_dir_all(root.join("data/blobs")).unwrap();
        fs::copy(&certificates.server.certificate, root.join("public.crt")).unwrap();
        fs::copy(&certificates.server.private_key, root.join("private.key")).unwrap();
        fs::write(
            root.join("secret"),
            format!("\u{feff}{SECRET_ACCESS_KEY}\r\n"),
        )
        .unwrap();
        let ports = PortReservation::acquire().unwrap();
        let port = ports.get_base_port();
        let mut command = build_command("minio");
        command
            .current_dir(root)
            .env("HOME", root)
            .envs([
                ("MINIO_ROOT_USER", ACCESS_KEY_ID),
                ("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY),
            ])
            .envs(
                ["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"]
                    .map(|name| (name, "off")),
            )
            .args([
                "server",
                "--certs-dir",
                ".",
                "--address",
                &format!("127.0.0.1:{port}"),
                "data",
            ]);
        Self {
            config: BucketConfig {
                endpoint: Url::parse(&format!("https://127.0.0.1:{port}/")).unwrap(),
                region: "us-east-1".into(),
                bucket: "blobs".into(),
                access_key_id: ACCESS_KEY_ID.into(),
                secret_access_key_file: root.join("secret"),
                authority: Some(certificates.client.authority.clone()),
                omit_checksum: false,
            },
            process: Process::start(&mut command, &root.join("log")),
            _certificates: certificates,
            directory,
            _ports: ports,
        }
    }
}

//! What the holder of a stolen certificate can reach.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use futures::TryStreamExt;
use onesum_client::{Client, ClientOptions};
use onesum_cluster::Role;
use onesum_protocol::Trust;
use onesum_storage::{Ledger, LedgerConfig, open_ledger};
use onesum_transport::{ClientTls, Server, ServerConfig, ServerTls, build_client};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use url::Url;

use crate::harness::{Service, apply_timeout};

/// Holds a connection to each launcher, store and etcd member.
pub struct Thief {
    pub client: reqwest::Client,
    /// Each has begun on an open connection, and never ends by itself.
    open_requests: Vec<(Url, JoinHandle<()>)>,
    /// One for each etcd member.
    ledgers: Vec<Arc<dyn Ledger>>,
}

impl Service {
    pub fn list_urls(&self, role: Role) -> Vec<Url> {
        let nodes = self
            .cluster
            .get_nodes()
            .iter()
            .filter(|node| node.role == role);
        nodes.map(|node| node.url.clone()).collect()
    }

    /// Copies the certificate `stem`, its key and the authorities out of `node_directory`.
    pub fn steal_identity(&self, node_directory: &Path, stem: &str) -> ClientTls {
        let copy_file = |name: String| {
            let copy = self.workspace.resolve(format!(
                "stolen-{}-{name}",
                node_directory.file_name().unwrap().display()
            ));
            fs::copy(node_directory.join(name), &copy).unwrap();
            copy
        };
        let [authority, certificate, key] = [
            "tls-authority.pem".into(),
            format!("{stem}.pem"),
            format!("{stem}.key"),
        ]
        .map(copy_file);
        ClientTls::new(authority, certificate, key)
    }
}

impl Thief {
    /// Checks that every etcd member, and the launcher or store at each of `urls`, accepts `tls`.
    pub async fn connect(service: &Service, tls: &ClientTls, urls: &[Url]) -> Self {
        let (client, mut open_requests, mut ledgers) =
            (build_client(Some(tls)).unwrap(), Vec::new(), Vec::new());
        for url in urls {
            assert!(has_access(&client, url).await, "{url}");
            let body =
                reqwest::Body::wrap_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
            let sending = client.post(url.join("policy").unwrap()).body(body).send();
            open_requests.push((
                url.clone(),
                tokio::spawn(async { assert!(sending.await.is_err()) }),
            ));
        }
        for url in service.list_urls(Role::Etcd) {
            let config = LedgerConfig::Etcd {
                endpoints: vec![url],
                key_prefix: "stolen".to_owned(),
            };
            let ledger = open_ledger(&config, Some(tls)).await.unwrap();
            let (position, watched) = (
                ledger.read_snapshot(&[]).await.unwrap().position,
                ledger.clone(),
            );
            // The watch keeps the connection busy, so that a graceful stop of etcd would wait for it.
            tokio::spawn(
                async move { watched.watch(position).try_for_each(async |_| Ok(())).await },
            );
            ledgers.push(ledger);
        }
        Self {
            client,
            open_requests,
            ledgers,
        }
    }

    /// Checks that the open connections have ended, and that new ones fail.
    pub async fn assert_refused(&mut self) {
        let reads = self
            .ledgers
            .iter()
            .map(|ledger| timeout(Duration::from_secs(2), ledger.get("key")));
        for (index, read) in futures::future::join_all(reads)
            .await
            .into_iter()
            .enumerate()
        {
            assert!(!matches!(read, Ok(Ok(_))), "etcd-{index} answered");
        }
        for (url, request) in self.open_requests.drain(..) {
            apply_timeout(request).await.unwrap();
            assert!(!has_access(&self.client, &url).await, "{url}");
        }
    }
}

/// Whether the server at `url` sends any reply.
pub async fn has_access(client: &reqwest::Client, url: &Url) -> bool {
    client.get(url.clone()).send().await.is_ok()
}

/// Serves 404 with the certificate of `tls`, and returns the URL.
pub async fn start_impostor(tls: &ClientTls) -> Url {
    let tls = ServerTls {
        certificate: tls.certificate.clone(),
        private_key: tls.private_key.clone(),
        client_authority: None,
    };
    let server = Server::bind(&ServerConfig::new(([127, 0, 0, 1], 0).into(), Some(tls)))
        .await
        .unwrap();
    let url = format!("https://{}", server.local_address())
        .parse()
        .unwrap();
    tokio::spawn(server.serve(
        Router::new().fallback(async || StatusCode::NOT_FOUND),
        CancellationToken::new(),
    ));
    url
}

/// Whether a device with `trust` refuses the certificate of the impostor at `url`.
pub async fn is_refused_by_device(trust: Trust, url: &Url) -> bool {
    let options = ClientOptions {
        retry_timeout: Duration::from_secs(2),
        ..ClientOptions::default()
    };
    let client = Client::with_options(trust, vec![url.clone()], options).unwrap();
    client
        .fetch_epochs()
        .await
        .unwrap_err()
        .to_string()
        .contains("invalid peer certificate")
}

//! `onesum aggregator --join`.

use std::fs::{self, File};
use std::time::Duration;

use onesum_cluster::{Backend, InitOptions, PortReservation, Role, read_cluster_access};
use onesum_testing::{wait_until, wait_until_async};
use onesum_transport::build_client;
use url::Url;

use crate::harness::{FLOOR, Service, build_options};
use crate::support::{ChildGuard, build_http_client};
use crate::thief::{Thief, has_access};

const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(6);

struct JoinedNode {
    process: ChildGuard,
    directory: String,
    url: Url,
}

impl Service {
    /// Returns the token's name.
    fn create_token(&self, file_name: &str, options: &str) -> String {
        let command =
            format!("create-join-token task --network 127.0.0.1/32 --output {file_name} {options}");
        self.workspace
            .expect_success(&command)
            .split(' ')
            .nth(2)
            .unwrap()
            .to_owned()
    }

    fn format_join_command(&self, token: &str, directory: &str, port: u16) -> String {
        format!(
            "aggregator --join {} --token {token} --directory {directory} --listen 127.0.0.1:{port}",
            self.get_url()
        )
    }

    async fn join_node(&self, token: &str, directory: &str, port: u16) -> JoinedNode {
        let mut command = self
            .workspace
            .build_command(&self.format_join_command(token, directory, port));
        command.stderr(File::create(self.workspace.resolve(format!("{directory}.log"))).unwrap());
        let node = JoinedNode {
            process: ChildGuard(command.spawn().unwrap()),
            directory: directory.to_owned(),
            url: format!("https://127.0.0.1:{port}").parse().unwrap(),
        };
        let client = build_http_client(self.cluster.get_trust());
        wait_until_async("the node is ready", async || {
            (client.get(node.url.join("readyz").unwrap()).send().await)
                .is_ok_and(|reply| reply.status().is_success())
        })
        .await;
        node
    }

    fn read_joined_name(&self, node: &JoinedNode) -> String {
        let config: toml::Table = self
            .workspace
            .read_text(&format!("{}/aggregator/config.toml", node.directory))
            .parse()
            .unwrap();
        config["name"].as_str().unwrap().to_owned()
    }

    fn expect_refusal(&self, mut node: JoinedNode, expected_message: &str) {
        wait_until("the node has exited", || {
            node.process.0.try_wait().unwrap().is_some()
        });
        let log = self.workspace.read_text(&format!("{}.log", node.directory));
        assert!(log.contains(expected_message), "{log}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregators_join_and_renew_until_they_are_revoked() {
    let service = Service::start(InitOptions {
        tls: true,
        aggregator_count: 1,
        ..build_options(Backend::Cluster)
    })
    .await;
    let (workspace, ports) = (&service.workspace, PortReservation::acquire().unwrap());
    let port = ports.get_base_port();
    let lifetime_option = format!("--certificate-seconds {}", CERTIFICATE_LIFETIME.as_secs());
    service.create_token("expired.token", "--valid-seconds 1");
    service.create_token("short.token", &lifetime_option);
    let token_name = service.create_token("long.token", "");
    let text = workspace.read_text("long.token");
    workspace.write_file("long.token", format!("\u{feff}{}\r\n", text.trim_end()));
    let renewing = service.join_node("short.token", "renewing", port).await;
    let stolen = service.join_node("long.token", "stolen", port + 1).await;
    let sibling = service.join_node("long.token", "sibling", port + 2).await;
    let copy_identity = |node: &JoinedNode| {
        let mut tls = read_cluster_access(
            &workspace.resolve(format!("{}/aggregator/config.toml", node.directory)),
        )
        .unwrap()
        .internal_tls;
        let copy = workspace.resolve(format!("{}.pem", node.directory));
        fs::copy(&tls.certificate, &copy).unwrap();
        (tls.certificate, tls.private_key) = (copy.clone(), copy);
        tls
    };
    let expiring_tls = copy_identity(&renewing);

    let mut cohort = service.wait_for_round(1).await;
    let client = service.build_client_of(vec![renewing.url.clone()]);
    let phones = service.prepare_phones(&cohort.round, FLOOR / 4);
    cohort
        .upload_all(&service.build_client_of(vec![stolen.url.clone()]), &phones)
        .await;
    let urls = [
        service.list_urls(Role::Enclave),
        service.list_urls(Role::Store),
    ]
    .concat();
    let mut thief = Thief::connect(&service, &copy_identity(&stolen), &urls).await;
    let (stolen_name, first_signer) =
        (service.read_joined_name(&stolen), cohort.receipts[0].signer);
    let revoke =
        async || drop(workspace.expect_success(&format!("revoke-node task {stolen_name}")));
    cohort
        .upload_during(
            &client,
            &service.prepare_phones(&cohort.round, FLOOR / 4),
            revoke,
        )
        .await;
    thief.assert_refused().await;
    let stolen_message = format!("node {stolen_name} is revoked");
    service.expect_refusal(stolen, &stolen_message);
    workspace.expect_failure(
        &service.format_join_command("long.token", "stolen", port + 1),
        1,
        &stolen_message,
    );

    // The sibling has kept its access, and loses it with its token.
    let mut thief = Thief::connect(&service, &copy_identity(&sibling), &urls).await;
    let revoke = async || drop(workspace.expect_success(&format!("revoke-node task {token_name}")));
    cohort
        .upload_during(
            &client,
            &service.prepare_phones(&cohort.round, FLOOR / 4),
            revoke,
        )
        .await;
    thief.assert_refused().await;
    let token_message = format!("token {token_name} is revoked");
    let mut forged = workspace.read_text("short.token").into_bytes();
    // This digit is in `expires_at`, after the header, the name and an absent node.
    forged[2 * (5 + 4 + token_name.len() + 1 + 6)] = b'1';
    workspace.write_file("forged.token", forged);
    for (token, options, expected_message) in [
        ("long.token", "", token_message.as_str()),
        ("expired.token", "", "expired at Unix time"),
        ("forged.token", "", "does not match"),
        (
            "short.token",
            "--address 127.0.0.2",
            "in none of the token's networks",
        ),
        (
            "short.token",
            "--address localhost",
            "in none of the token's networks",
        ),
    ] {
        let command = service.format_join_command(token, "refused", port + 1);
        workspace.expect_failure(&format!("{command} {options}"), 1, expected_message);
    }

    // The first certificate expires, and the node serves with later ones and the new receipt key.
    wait_until_async("the certificate has expired", async || {
        !has_access(&build_client(Some(&expiring_tls)).unwrap(), &urls[0]).await
    })
    .await;
    let active_key = fs::read(workspace.resolve("task/authority/receipt.key")).unwrap();
    wait_until("the node has the new receipt key", || {
        fs::read(workspace.resolve("renewing/aggregator/receipt.key")).unwrap() == active_key
    });
    cohort
        .upload_all(&client, &service.prepare_phones(&cohort.round, FLOOR / 4))
        .await;
    assert_ne!(cohort.receipts[FLOOR - 1].signer, first_signer);
    service.run_operator_command("close 1");
    cohort.assert_published(&client).await;
    service.expect_refusal(sibling, &token_message);
}

//! `onesum rotate-tls-authority`, against a copy of the old authority's key.

use std::fs;
use std::process::Command;

use onesum_client::Client;
use onesum_cluster::{Backend, Deployment, InitOptions, Role};
use onesum_transport::ClientTls;
use onesum_transport::pki::{Authority, CertificateUsage, split_certificates};

use crate::harness::{FLOOR, Service, build_options, run_etcdctl};
use crate::support::build_client_options;
use crate::thief::{Thief, is_refused_by_device, start_impostor};

#[tokio::test(flavor = "multi_thread")]
async fn devices_follow_rotations_and_the_retired_authority_gets_nothing() {
    let service = Service::start(InitOptions {
        tls: true,
        ..build_options(Backend::Cluster)
    })
    .await;
    let (workspace, first_trust) = (&service.workspace, service.workspace.read_trust());
    let list_pids = || {
        Vec::from_iter((service.cluster.get_nodes().iter()).map(|node| {
            service
                .cluster
                .get_child_pid(&node.name)
                .filter(|_| service.cluster.is_running(&node.name))
        }))
    };
    let (client, first_pids) = (service.build_client(), list_pids());
    let mut cohort = service.wait_for_round(1).await;
    workspace.expect_failure(
        "rotate-tls-authority task --retire",
        1,
        "a new TLS authority",
    );

    let stolen_authority =
        Authority::from_pem(&workspace.read_text("task/authority/tls-authority.key")).unwrap();
    workspace.write_file("stolen-authority.pem", stolen_authority.certificate_pem());
    let forge_identity = |stem: &str, usage| {
        let issued = stolen_authority
            .issue(&["127.0.0.1".to_owned()], usage)
            .unwrap();
        let path = workspace.resolve(stem);
        fs::write(&path, issued.certificate_pem + &issued.private_key_pem).unwrap();
        ClientTls::new(
            workspace.resolve("stolen-authority.pem"),
            path.clone(),
            path,
        )
    };
    let impostor_url =
        start_impostor(&forge_identity("server.pem", CertificateUsage::Server)).await;

    let phones = service.prepare_phones(&cohort.round, FLOOR / 2);
    let stage = async || drop(workspace.expect_success("rotate-tls-authority task"));
    cohort.upload_during(&client, &phones, stage).await;
    let urls = [
        service.list_urls(Role::Enclave),
        service.list_urls(Role::Store),
    ]
    .concat();
    let mut thief = Thief::connect(
        &service,
        &forge_identity("client.pem", CertificateUsage::Client),
        &urls,
    )
    .await;
    assert!(!is_refused_by_device(service.fetch_trust().await, &impostor_url).await);

    let phones = service.prepare_phones(&cohort.round, FLOOR / 4);
    let retire = async || {
        let output = workspace.expect_success("rotate-tls-authority task --retire");
        assert!(!output.contains("has not stored"), "{output}");
    };
    cohort.upload_during(&client, &phones, retire).await;
    thief.assert_refused().await;
    let followed_trust = first_trust
        .advance_to(&service.fetch_trust().await.task.to_chain())
        .unwrap();
    assert!(is_refused_by_device(followed_trust, &impostor_url).await);
    assert!(is_refused_by_device(workspace.read_trust(), &impostor_url).await);
    run_etcdctl(service.cluster.get_directory(), "etcd-0", "endpoint health").unwrap();

    // This device was offline during the first rotation, and during the second one's first step.
    workspace.expect_success("rotate-tls-authority task");
    let offline_client = Client::with_options(
        first_trust,
        service.cluster.get_aggregator_urls(),
        build_client_options(),
    )
    .unwrap();
    assert_eq!(
        offline_client
            .fetch_open_round()
            .await
            .unwrap()
            .round
            .number(),
        cohort.round.number()
    );
    cohort
        .upload_all(
            &offline_client,
            &service.prepare_phones(&cohort.round, FLOOR / 4),
        )
        .await;
    service.run_operator_command("close 1");
    cohort.assert_published(&client).await;
    assert_eq!(list_pids(), first_pids);
}

#[tokio::test(flavor = "multi_thread")]
async fn sibling_cross_certificates_become_one_path() {
    const KEY_PATH: &str = "task/authority/tls-authority.key";
    let service = Service::start(build_options(Backend::Local)).await;
    let workspace = &service.workspace;
    let read_root = || Authority::from_pem(&workspace.read_text(KEY_PATH)).unwrap();
    let mut earlier = Vec::new();
    for _ in 0..3 {
        earlier.push(read_root());
        workspace.expect_success("rotate-tls-authority task");
        workspace.expect_success("rotate-tls-authority task --retire");
    }
    // Release 0.5 had each earlier root certify the current one.
    let mut current = read_root();
    current.set_earlier_roots(&[]).unwrap();
    let mut pem = current.to_pem().to_string();
    for root in earlier.chunks(1) {
        current.set_earlier_roots(root).unwrap();
        pem.extend(split_certificates(&current.to_pem()).skip(1));
    }
    workspace.write_file(KEY_PATH, &pem);

    let count_accepting_roots = || {
        let (root_path, chain_path) = (workspace.resolve("root.pem"), workspace.resolve("new.pem"));
        let _ = fs::remove_file(&chain_path);
        workspace.expect_success("issue-certificate task --name localhost --output new.pem");
        let is_accepted = |root: &&Authority| {
            fs::write(&root_path, root.certificate_pem()).unwrap();
            let mut command = Command::new("openssl");
            command.args(["verify", "-CAfile"]).arg(&root_path);
            command.arg("-untrusted").args([&chain_path, &chain_path]);
            command.output().unwrap().status.success()
        };
        earlier.iter().filter(is_accepted).count()
    };
    let convert_files = || {
        let mut deployment = Deployment::open(&workspace.resolve("task")).unwrap();
        deployment.convert_cross_certificates().unwrap().len()
    };
    assert_eq!(count_accepting_roots(), 1);
    assert_eq!(convert_files(), service.cluster.get_nodes().len());
    assert_eq!(count_accepting_roots(), earlier.len());
    assert_eq!(convert_files(), 0);
}

//! The client commands with only the first trust file: in a named task, and behind a proxy that alters the chain.

use std::fs;
use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderMap, Method, Uri};
use onesum_cluster::Backend;
use onesum_protocol::testing::sign_votes;
use onesum_protocol::{Document, EpochChain, SignedLink};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{ENCLAVES, Service, build_options};
use crate::support::build_http_client;

impl Service {
    fn write_update(&self, name: &str, values: &[i64]) {
        let header = format!(
            "{{'descr': '<i8', 'fortran_order': False, 'shape': ({},)}}\n",
            values.len()
        );
        let values = Vec::from_iter(values.iter().flat_map(|value| value.to_le_bytes()));
        let parts = [
            b"\x93NUMPY\x01\x00",
            &(header.len() as u16).to_le_bytes()[..],
            header.as_bytes(),
            &values,
        ];
        self.workspace.write_file(name, parts.concat());
    }

    fn create_device_file(&self) {
        onesum_client::DeviceFile::create(
            self.workspace.resolve("device.json"),
            &self.enroll_devices(1)[0],
        )
        .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_client_commands_work_in_a_named_task_and_tell_it_from_its_successor() {
    let service = Service::start(build_options(Backend::Local)).await;
    let url = service.get_url();
    let expect_exit = |command: &str, code, message| {
        let command = format!("{command} --trust task/trust.toml --url {url}");
        service.workspace.expect_failure(&command, code, message);
    };
    let first_id = (service.create_task("de", "--dimension 3 --models").await)
        .trust()
        .task
        .id();
    service.create_device_file();
    service.write_update("update.npy", &[1, 2, 3]);
    service.workspace.write_file("model.bin", "weights");
    service.run_client_command(
        "publish-model model.bin --task de --trainer-key task/authority/trainer.key",
    );
    service.run_client_command(
        "check-in --task de --device device.json --model own.bin --training-seconds 0",
    );
    let submit = "submit update.npy --device device.json --receipt receipt.bin";
    expect_exit(&format!("{submit} --task fr"), 1, "no task has the name");
    expect_exit(submit, 1, "dimension is 101");
    service.run_client_command(&format!("{submit} --task de --model own.bin"));
    service.workspace.expect_success("task retire task de");
    service.run_operator_command("close 1 --task de");
    service.wait_for_deletion("de").await;
    let repeated = format!("{submit} --task de --model own.bin");
    expect_exit(&repeated, 1, "already saved in round 1");
    service.write_update("other.npy", &[4, 5, 6]);
    expect_exit(&repeated.replace("update.npy", "other.npy"), 1, "retired");
    let lines = service.run_client_command("audit --task de");
    assert_eq!(
        lines.matches(&format!("task {first_id}")).count(),
        8,
        "{lines}"
    );

    // The receipt selects the ended task, although its name is in use again.
    service.create_task("de", "--dimension 3").await;
    expect_exit(
        &format!("{submit} --task de"),
        1,
        "already submitted to round 1",
    );
    expect_exit("check 1 --task de --device device.json", 1, "add --wait");
    expect_exit(
        "check 1 --task de --device device.json --receipt receipt.bin",
        3,
        "",
    );
    expect_exit(
        "result 1 --task de --output bundle --receipt receipt.bin",
        3,
        "",
    );
    let verify = "verify bundle --trust task/trust.toml --receipt receipt.bin";
    service
        .workspace
        .expect_failure(verify, 1, "it is of the task `de`");
    for name in ["de", &first_id.to_string()] {
        (service.workspace).expect_failure(&format!("{verify} --task {name}"), 3, "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_forked_truncated_or_replayed_chain_changes_nothing_on_the_device() {
    let service = Service::start(build_options(Backend::Local)).await;
    let substitute = Arc::<Mutex<Option<Vec<u8>>>>::default();
    let (upstream, chain) = (service.get_url(), Arc::clone(&substitute));
    let http = build_http_client(service.cluster.get_trust());
    let relay = async move |(method, uri, headers): (Method, Uri, HeaderMap), body: Bytes| {
        let request = http.request(method, upstream.join(&uri.to_string()).unwrap());
        let response = request.headers(headers).body(body).send().await.unwrap();
        let (status, body) = (response.status(), response.bytes().await.unwrap());
        let chain = chain
            .lock()
            .clone()
            .filter(|_| uri.path().ends_with("/epochs"));
        (status, chain.unwrap_or(body.into()))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().fallback(relay);
    let _proxy = AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, router).into_future()));

    service.create_device_file();
    service.write_update("update.npy", &[7; 101]);
    let arguments = format!("--trust task/trust.toml --url {url} --device device.json");
    let change_roster = async || {
        service.workspace.expect_success("rotate-owner-keys task");
        let links = service.fetch_trust().await.task.links().to_vec();
        let client = service.build_client_of(vec![service.get_url()]);
        onesum_testing::wait_until_async("the round is announced under the new link", async || {
            (client.fetch_open_round().await).is_ok_and(|open| open.round.task().links() == links)
        })
        .await;
        links
    };
    change_roster().await;
    let earlier_chain = service.fetch_trust().await.task.to_chain().to_bytes();
    let submit = format!("submit update.npy --receipt receipt.bin {arguments}");
    service.write_update("zero.npy", &[0; 101]);
    (service.workspace).expect_success(&submit.replace("update.npy", "zero.npy"));
    service.run_operator_command("close 1");
    service.wait_for_outcome(1).await;
    let links = change_roster().await;

    let encode = |edit: &dyn Fn(&mut Vec<SignedLink>)| {
        let mut links = links.clone();
        edit(&mut links);
        EpochChain::from_links(links).to_bytes()
    };
    let voting_keys = ENCLAVES.map(|name| service.steal_secrets(name).1.derive_voting_key());
    let fork_chain = |links: &mut Vec<SignedLink>| {
        links.truncate(2);
        links[1].link.log_index += 1;
        links[1].replica_votes = sign_votes(&links[1].link, &voting_keys[..3]);
    };
    let whole = encode(&|_| {});
    let contents = fs::read(service.workspace.resolve("device.json")).unwrap();
    for (chain, message) in [
        (
            encode(&|links| links[2].link.proposal.roster.measurements[0].0[0] ^= 1),
            "the owner votes of link 2 are invalid",
        ),
        (
            encode(&fork_chain),
            "the chain lacks a link that is already known",
        ),
        (
            whole[..whole.len() - 1].to_vec(),
            "epoch chain is malformed",
        ),
        (
            encode(&|links| links.truncate(1)),
            "the chain has 1 links, but 2 are already known",
        ),
        (
            earlier_chain,
            "names policy version 2, which the known chain lacks",
        ),
    ] {
        *substitute.lock() = Some(chain);
        (service.workspace).expect_failure(&format!("{submit} --retry-seconds 1"), 1, message);
        assert!(
            fs::read(service.workspace.resolve("device.json")).unwrap() == contents,
            "{message}"
        );
    }
    *substitute.lock() = None;
    assert!((service.workspace.expect_success(&submit)).contains("saved in round 2"));
}

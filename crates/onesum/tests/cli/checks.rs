//! `onesum check` and fraud proofs, against an aggregator that withholds rows or certifies wrong ones.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use axum::http::header::RANGE;
use axum::http::{HeaderMap, StatusCode, Uri};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, Document, MIN_MEMBER_COUNT, MemberList, RoundNumber};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::support::{Workspace, list_files};

/// The sum has more rows than a sample.
const DIMENSION: usize = 100_000;

/// Serves one published round.
struct Aggregator {
    _runtime: Runtime,
    /// `--trust` and `--url`.
    arguments: String,
    /// While it is set, each request for a row is added to it and refused.
    withheld_ranges: Arc<Mutex<Option<BTreeSet<String>>>>,
}

impl Aggregator {
    /// Adds `offset` to every value of the true sum.
    fn start(workspace: &Workspace, offset: i64) -> Self {
        let (fixture, mut members) = (Fixture::new(DIMENSION as u32), MemberList::default());
        workspace.write_file("trust.toml", fixture.trust.to_toml());
        let round = fixture.derive_round(RoundNumber::FIRST);
        let submission = fixture.prepare(&round, 0, &[1; DIMENSION]);
        members.push(submission.entry).unwrap();
        for index in 1..MIN_MEMBER_COUNT {
            (members.push(fixture.sign_cheap_entry(&round, index.into()))).unwrap();
        }
        let (outcome, sum) =
            fixture.publish_sum(&round, Digest::default(), &members, &[submission]);
        let add_offset = |values: &mut [i64]| values.iter_mut().for_each(|value| *value += offset);
        let (outcome, sum) = fixture.forge_result(&outcome, &sum, add_offset);
        let files = Arc::new([
            ("/epochs", fixture.trust.task.to_chain().to_bytes()),
            ("/1/outcome", fixture.certify(outcome).to_bytes()),
            ("/1/members", members.to_bytes()),
            ("/1/sum", sum),
        ]);

        let withheld_ranges = Arc::<Mutex<Option<BTreeSet<String>>>>::default();
        let shared_ranges = Arc::clone(&withheld_ranges);
        let serve = move |uri: Uri, headers: HeaderMap| async move {
            let (_, file) = (files
                .iter()
                .find(|(suffix, _)| uri.path().ends_with(suffix)))
            .unwrap();
            let Some(range) = headers.get(RANGE).map(|value| value.to_str().unwrap()) else {
                return (StatusCode::OK, file.clone());
            };
            let (first, last) = range
                .strip_prefix("bytes=")
                .unwrap()
                .split_once('-')
                .unwrap();
            if let Some(ranges) = shared_ranges.lock().as_mut().filter(|_| first != "0") {
                ranges.insert(range.into());
                return (StatusCode::NOT_FOUND, Vec::new());
            }
            (
                StatusCode::PARTIAL_CONTENT,
                file[first.parse().unwrap()..=last.parse().unwrap()].into(),
            )
        };
        let runtime = Runtime::new().unwrap();
        let listener = (runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
        let arguments = format!(
            "--trust trust.toml --url http://{}",
            listener.local_addr().unwrap()
        );
        runtime.spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());
        Self {
            _runtime: runtime,
            arguments,
            withheld_ranges,
        }
    }
}

#[test]
fn a_rerun_keeps_its_sample_until_the_check_has_passed() {
    let workspace = Workspace::new();
    let aggregator = Aggregator::start(&workspace, 0);
    let command = format!("check 1 {} --state-directory state", aggregator.arguments);
    *aggregator.withheld_ranges.lock() = Some(BTreeSet::new());
    for _ in 0..6 {
        workspace.expect_failure(&command, 1, "round 1 did not pass the check");
    }
    assert_eq!(aggregator.withheld_ranges.lock().take().unwrap().len(), 1);

    let line = workspace.expect_success(&command);
    assert!(
        line.starts_with("round 1: published, 1000 members; certificate and 4 of "),
        "{line}"
    );
    assert!(list_files(&workspace.resolve("state")).is_empty());
}

#[test]
fn each_command_saves_a_fraud_proof_that_verify_confirms() {
    let workspace = Workspace::new();
    let aggregator = Aggregator::start(&workspace, 1);
    let verify = "verify fraud-1.proof --trust trust.toml --json";
    for command in [
        "result 1 --output bundle",
        "audit",
        "check 1 --state-directory state",
    ] {
        let _ = fs::remove_file(workspace.resolve("fraud-1.proof"));
        let command = format!("{command} {}", aggregator.arguments);
        workspace.expect_failure(&command, 1, "`onesum verify fraud-1.proof` confirms");
        let verdict: Value = serde_json::from_str(&workspace.expect_success(verify)).unwrap();
        assert_eq!(
            [&verdict["round"], &verdict["outcome"]],
            [&json!(1), &json!("fraud")]
        );
    }
    assert!(!workspace.resolve("bundle").exists());

    let command = format!("audit --fraud-proof trust.toml {}", aggregator.arguments);
    workspace.expect_failure(&command, 1, "trust.toml exists and is not a fraud proof");
    let mut proof = fs::read(workspace.resolve("fraud-1.proof")).unwrap();
    *proof.last_mut().unwrap() ^= 1;
    workspace.write_file("fraud-1.proof", proof);
    workspace.expect_failure(verify, 1, "proves no fraud");
}

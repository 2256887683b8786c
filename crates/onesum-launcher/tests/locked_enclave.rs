//! The enclave locks its memory under an ordinary user's limits, which this whole process adopts.

mod common;

use common::Cluster;
use futures::future::join_all;
use onesum_crypto::{MAX_CLIENTS, MAX_DIMENSION};
use onesum_enclave::WORKER_COUNT;
use onesum_protocol::{Digest, Hashable, RoundChallenge, ValidationReply};
use onesum_quorum::testing::{build_entries, build_outcome, build_query, share_members};
use procfs::process::Process;
use rustix::process::{Resource, Rlimit, geteuid, setrlimit};
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

const DEFAULT_MEMLOCK_LIMIT: Rlimit = Rlimit {
    current: Some(8 << 20),
    maximum: Some(8 << 20),
};

/// Capabilities belong to a thread, so the runtime has only this one.
#[tokio::test]
async fn largest_task_runs_locked_under_the_default_limit() {
    setrlimit(Resource::Memlock, DEFAULT_MEMLOCK_LIMIT).expect("`ulimit -l` is at least 8192");
    if geteuid().is_root() {
        remove_capability_from_bounding_set(CapabilitySet::IPC_LOCK).unwrap();
    }
    let cluster = Cluster::start_with(|parameters| {
        parameters.max_clients = MAX_CLIENTS;
        parameters.dimension = MAX_DIMENSION as u32;
    })
    .await;
    let quorum = cluster.connect();
    let rounds = [cluster.fetch_round(1).await, cluster.fetch_round(2).await].map(|round| {
        let members = share_members(&build_entries(&cluster.fixture, &round, 0..1_000));
        quorum.feed_entries(round.number(), round.model_digest(), &members);
        (round, members)
    });
    let mut previous_digest = Digest::default();
    for (round, members) in rounds {
        // Every worker is busy, with more challenges than replica 0 caches.
        let queries = [0, 1, 2].map(|seed_byte| {
            let challenge = RoundChallenge::new(&round, &[seed_byte; 32]);
            build_query(&cluster.fixture, &round, &challenge, 0)
        });
        let fetch_reply = |query| quorum.fetch_validation_reply(move |_| query, &[1, 2, 3]);
        let burst = queries.iter().flat_map(|query| [query; 2 * WORKER_COUNT]);
        for result in join_all(burst.map(fetch_reply)).await {
            assert_ne!(result.unwrap().1, ValidationReply::InvalidTag);
        }
        let (release, _) = quorum
            .release_key(&round, &members, Digest::default())
            .await
            .unwrap();

        let status = Process::new(cluster.read_process_id(0))
            .unwrap()
            .status()
            .unwrap();
        // Two rounds' device ids, at up to 22 bytes for each possible member.
        let writable_bytes = (status.vmdata.unwrap() + status.vmstk.unwrap()) << 10;
        let locked_bytes = status.vmlck.unwrap() << 10;
        assert!(
            writable_bytes <= locked_bytes + 2 * 22 * u64::from(MAX_CLIENTS),
            "{status:?}"
        );

        let outcome = build_outcome(&release, previous_digest);
        let certificate = quorum.decide_outcome(&outcome).await;
        quorum.relay_outcome(&certificate.unwrap()).await.unwrap();
        previous_digest = outcome.digest();
    }
}

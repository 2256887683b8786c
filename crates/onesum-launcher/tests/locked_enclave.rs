//! The enclave locks its memory under an ordinary user's limits, which this whole process adopts.

mod common;

use common::Cluster;
use onesum_crypto::MAX_CLIENTS;
use onesum_protocol::{Digest, Hashable};
use onesum_quorum::testing::{build_entries, build_outcome, share_members};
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
    let cluster = Cluster::start(MAX_CLIENTS).await;
    let quorum = cluster.connect();
    let rounds = [cluster.fetch_round(1).await, cluster.fetch_round(2).await].map(|round| {
        let members = share_members(&build_entries(&cluster.fixture, &round, 0..1_000));
        quorum.feed_entries(round.number(), &members);
        (round.number(), members)
    });
    let mut previous_digest = Digest::default();
    for (round, members) in rounds {
        let (release, key) = quorum.release_key(round, &members).await.unwrap();

        let status = Process::new(cluster.read_process_id(0))
            .unwrap()
            .status()
            .unwrap();
        let unlocked_bytes = (status.vmsize.unwrap() - status.vmlck.unwrap()) << 10;
        assert!(status.vmlck > status.vmexe, "{status:?}");
        // Two rounds' device ids, at 22 bytes for each possible member.
        assert!(
            unlocked_bytes <= 2 * 22 * u64::from(MAX_CLIENTS),
            "{status:?}"
        );

        let outcome = build_outcome(&release, &key, previous_digest);
        let certificate = quorum.decide_outcome(&outcome).await;
        quorum.relay_outcome(&certificate.unwrap()).await.unwrap();
        previous_digest = outcome.digest();
    }
}

//! Which round keys an announcement has, and when it is outdated.

use std::sync::Arc;
use std::time::Duration;

use onesum_enclave::message::Reply;
use onesum_protocol::{Announcement, RoundKey};
use onesum_quorum::testing::TestReplica;
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn announcement_waits_briefly_for_a_slow_replica_and_not_for_one_that_is_down() {
    let (enclave, _, _) = start_round().await;
    let mut links = enclave.to_links();
    links[1] = delay_link(Arc::clone(&links[1]), |_| Duration::from_millis(50));
    let quorum = connect_links(&enclave, links);
    assert_eq!(
        list_indexes(&quorum.fetch_announcement(ROUND).await.unwrap()),
        [0, 1, 2, 3]
    );

    enclave.replicas[1].set_paused(true);
    for expected_ms in [200, 0] {
        let start = Instant::now();
        assert_eq!(
            list_indexes(&quorum.fetch_announcement(ROUND).await.unwrap()),
            [0, 2, 3]
        );
        assert_eq!(start.elapsed(), Duration::from_millis(expected_ms));
        quorum.probe_replicas().await;
    }
}

#[tokio::test(start_paused = true)]
async fn announcement_is_outdated_once_a_replica_returns_or_joins() {
    let (enclave, quorum, round) = start_round().await;
    enclave.replicas[2].stop();
    quorum.probe_replicas().await;
    let mut announcement = quorum.fetch_announcement(ROUND).await.unwrap();
    for start_process in [TestReplica::restart, TestReplica::wipe] {
        assert!(!quorum.is_announcement_outdated(&announcement));
        start_process(&enclave.replicas[2]);
        quorum.probe_replicas().await;
        assert!(quorum.is_announcement_outdated(&announcement));
        announcement = quorum.fetch_announcement(ROUND).await.unwrap();
        assert_eq!(list_indexes(&announcement), [0, 1, 2, 3]);
        assert_eq!(announcement.certificate.statement, *round.descriptor());
    }
    assert!(!quorum.is_announcement_outdated(&announcement));
}

#[tokio::test(start_paused = true)]
async fn replica_that_withholds_its_key_outdates_an_announcement_only_every_ten_seconds() {
    let (enclave, _, _) = start_round().await;
    let mut links = enclave.to_links();
    links[0] = build_link(Arc::clone(&links[0]), |_, reply| {
        if let Reply::Descriptor { round_key, .. } = reply {
            *round_key = None;
        }
    });
    let quorum = connect_links(&enclave, links);
    assert_all_vote(&quorum).await;
    let announcement = quorum.fetch_announcement(ROUND).await.unwrap();
    assert_all_vote(&quorum).await;
    assert!(!quorum.is_announcement_outdated(&announcement));
    sleep(Duration::from_secs(10)).await;
    assert!(quorum.is_announcement_outdated(&announcement));
}

#[tokio::test(start_paused = true)]
async fn client_that_missed_a_join_announces_the_new_key() {
    let (enclave, quorum, round) = start_round().await;
    enclave.replicas[0].wipe();
    assert_all_vote(&enclave.connect()).await;
    let keys = fetch_round(&quorum, ROUND).await.round_keys()[0].clone();
    assert_ne!(
        keys.unwrap().to_bytes(),
        round.round_keys()[0].as_ref().unwrap().to_bytes()
    );
}

fn list_indexes(announcement: &Announcement) -> Vec<u8> {
    announcement
        .round_keys
        .iter()
        .map(RoundKey::replica_index)
        .collect()
}

//! The etcd ledger while members fail or the quota runs out.

use std::cell::RefCell;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use onesum_storage::{
    Ledger, LedgerConfig, LedgerError, Transaction, open_ledger, set_etcd_peer_url,
};
use onesum_testing::wait_until_async;
use rustix::process::Signal;
use tokio::task::JoinSet;

use crate::support::etcd::EtcdCluster;
use crate::support::proxy::start_slow_proxy;
use crate::support::tls::Certificates;
use crate::support::{append_to_log, apply_transaction, generate_content, read_log};

#[derive(Clone, Copy, Debug)]
enum MemberFault {
    Kill,
    Pause,
    Isolate,
}

/// What concurrent writers were told.
#[derive(Default)]
struct History {
    attempt_count: usize,
    applied: Vec<(usize, Bytes)>,
    unknown: Vec<Bytes>,
}

#[tokio::test]
async fn appends_survive_killed_members() {
    check_appends_under_fault(MemberFault::Kill).await;
}

#[tokio::test]
async fn appends_survive_paused_members() {
    check_appends_under_fault(MemberFault::Pause).await;
}

#[tokio::test]
async fn appends_survive_isolated_members() {
    check_appends_under_fault(MemberFault::Isolate).await;
}

/// Fails the leader, then each member in turn, so that every client loses its selected member.
/// With `--nocapture` it prints how long both clients took to recover from each fault.
async fn check_appends_under_fault(fault: MemberFault) {
    let mut cluster = EtcdCluster::start(&[]).await;
    let ledgers = [
        cluster.open_ledger("task").await,
        cluster.open_ledger("task").await,
    ];
    let history = RefCell::new(History::default());
    let wait_for_appends = async || {
        let target_count = history.borrow().applied.len() + 4;
        wait_until_async("appends resume", async || {
            history.borrow().applied.len() >= target_count
        })
        .await;
    };
    let faults = async {
        for target in [None, Some(0), Some(1), Some(2)] {
            let leader_index = cluster.find_leader().await;
            let index = target.unwrap_or(leader_index);
            wait_for_appends().await;
            let start_time = Instant::now();
            set_fault(&mut cluster, index, fault, true);
            wait_for_appends().await;
            for ledger in &ledgers {
                ledger
                    .get("counter")
                    .await
                    .expect("reads fail over without an error");
            }
            println!(
                "{fault:?}, leader: {}, outage: {:.2?}",
                index == leader_index,
                start_time.elapsed()
            );
            set_fault(&mut cluster, index, fault, false);
        }
    };
    tokio::select! {
        () = faults => {}
        _ = join_all(ledgers.iter().map(|ledger| append_forever(&**ledger, &history))) => {}
    }

    let log = read_log(&*ledgers[0]).await;
    let history = history.into_inner();
    for (index, value) in &history.applied {
        assert_eq!(log[*index], value, "an acknowledged append was lost");
    }
    for (index, value) in log.into_iter().enumerate() {
        let is_explained =
            history.unknown.contains(&value) || history.applied.contains(&(index, value));
        assert!(
            is_explained,
            "append {index} applied twice, or after a conflict"
        );
    }
}

async fn append_forever(ledger: &dyn Ledger, history: &RefCell<History>) {
    loop {
        let value = Bytes::from(history.borrow().attempt_count.to_string());
        history.borrow_mut().attempt_count += 1;
        history.borrow_mut().unknown.push(value.clone());
        if let Ok(index) = append_to_log(ledger, value.clone()).await {
            let mut history = history.borrow_mut();
            history.unknown.retain(|unknown| *unknown != value);
            history.applied.extend(index.map(|index| (index, value)));
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

fn set_fault(cluster: &mut EtcdCluster, index: usize, fault: MemberFault, is_active: bool) {
    let process = &mut cluster.members[index].process;
    match (fault, is_active) {
        (MemberFault::Kill, true) => *process = None,
        (MemberFault::Kill, false) => cluster.start_member(index),
        (MemberFault::Pause, true) => process.as_ref().unwrap().send_signal(Signal::STOP),
        (MemberFault::Pause, false) => process.as_ref().unwrap().send_signal(Signal::CONT),
        (MemberFault::Isolate, _) => cluster.isolate_member(is_active.then_some(index)),
    }
}

/// Each watch is opened again when it fails, and is never abandoned for silence. With `--nocapture`
/// this prints how long after the first commit past each fault the watch had delivered it.
#[tokio::test]
async fn a_watch_misses_no_commit_while_members_fail() {
    let mut cluster = EtcdCluster::start(&[]).await;
    let ledger = cluster.open_ledger("task").await;
    let mut position = ledger.read_snapshot(&[]).await.unwrap().position;
    let (mut commits, mut keys) = (ledger.watch(position), Vec::new());
    for fault in [MemberFault::Kill, MemberFault::Pause, MemberFault::Isolate] {
        let (index, start_time) = (cluster.find_leader().await, Instant::now());
        set_fault(&mut cluster, index, fault, true);
        let put = Transaction::new().put(format!("{fault:?}"), "");
        wait_until_async("commits resume", async || {
            ledger.commit(put.clone()).await.is_ok()
        })
        .await;
        let (outage, target) = (
            start_time.elapsed(),
            ledger.read_snapshot(&[]).await.unwrap(),
        );
        while position.version < target.position.version {
            match commits.next().await.unwrap() {
                Ok(commit) => {
                    position = commit.position;
                    keys.extend(commit.changes.into_iter().map(|change| change.key));
                }
                Err(LedgerError::Unavailable(_)) => commits = ledger.watch(position),
                Err(error) => panic!("{error}"),
            }
        }
        assert_eq!(position, target.position);
        println!(
            "{fault:?}, outage: {outage:.2?}, then the watch: {:.2?}",
            start_time.elapsed() - outage
        );
        set_fault(&mut cluster, index, fault, false);
        let recovered = cluster.open_ledger_on_members("task", &[index]).await;
        wait_until_async("the member serves again", async || {
            recovered.get("key").await.is_ok()
        })
        .await;
    }
    // A commit with an unknown outcome may have applied too.
    keys.dedup();
    assert_eq!(keys, ["Kill", "Pause", "Isolate"]);
}

#[tokio::test]
async fn a_watch_rejects_a_position_that_the_cluster_has_not_reached() {
    let (original, restored) = tokio::join!(EtcdCluster::start(&[]), EtcdCluster::start(&[]));
    let original = original.open_ledger_on_members("task", &[0]).await;
    apply_transaction(&*original, Transaction::new().put("key", "")).await;
    let position = original.read_snapshot(&[]).await.unwrap().position;
    let restored = restored.open_ledger("task").await;
    assert_eq!(
        restored.watch(position).next().await,
        Some(Err(LedgerError::PositionLost))
    );
}

/// Older etcd releases skip the compacted events of a watch whose queue is full, without an error.
#[tokio::test]
async fn a_slow_watch_that_is_compacted_fails_instead_of_skipping_commits() {
    // The large commits fill the HTTP/2 window, so that reading one frees one slot of the member's
    // queue. The others fill that queue of 128 responses.
    const LARGE_COMMIT_INDICES: Range<usize> = 1..20;
    const COMMIT_COUNT: usize = 200;
    const SLOW_READ_COUNT: usize = 4;
    let cluster = EtcdCluster::start(&["--election-timeout=4000"]).await;
    let reader = cluster.open_ledger_on_members("task", &[0]).await;
    let writer = cluster.open_ledger("task").await;
    let put_record = async |index: usize| {
        let size = usize::from(LARGE_COMMIT_INDICES.contains(&index)) * (256 << 10);
        let put = Transaction::new().put(index.to_string(), vec![0; size]);
        apply_transaction(&*writer, put).await;
    };
    let mut commits = reader.watch(reader.read_snapshot(&[]).await.unwrap().position);
    put_record(0).await;
    commits.next().await.unwrap().unwrap();
    for index in 1..COMMIT_COUNT {
        put_record(index).await;
    }
    for _ in 0..2 {
        writer.maintain().await.unwrap();
    }

    for index in 1..=COMMIT_COUNT {
        match commits.next().await.unwrap() {
            Ok(commit) => assert_eq!(commit.changes[0].key, index.to_string()),
            Err(error) => return assert_eq!(error, LedgerError::PositionLost),
        }
        // The queue stays full for longer than the 100 ms between the member's checks of slow watches.
        if index <= SLOW_READ_COUNT {
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        if index == SLOW_READ_COUNT {
            put_record(COMMIT_COUNT).await;
        }
    }
}

#[tokio::test]
async fn a_slow_watch_that_is_compacted_at_its_next_commit_fails_instead_of_omitting_deletions() {
    let cluster = EtcdCluster::start(&["--election-timeout=4000"]).await;
    let reader = cluster.open_ledger_on_members("task", &[0]).await;
    let writer = cluster.open_ledger_on_members("task", &[0]).await;
    let mut commits = reader.watch(reader.read_snapshot(&[]).await.unwrap().position);
    apply_transaction(&*writer, Transaction::new().put("lease", "")).await;
    commits.next().await.unwrap().unwrap();
    // The large commits fill the HTTP/2 window, and the others the member's queue.
    for index in 0.. {
        let size = usize::from(index < 20) * (256 << 10);
        apply_transaction(&*writer, Transaction::new().put("filler", vec![0; size])).await;
        let slow_count = cluster.read_metric(0, "etcd_debugging_mvcc_slow_watcher_total");
        if slow_count.await == Some(1.0) {
            break;
        }
    }
    let last_commit = Transaction::new().put("outcome", "").delete("lease");
    apply_transaction(&*writer, last_commit).await;
    for _ in 0..2 {
        writer.maintain().await.unwrap();
    }

    loop {
        match commits.next().await.unwrap() {
            Ok(commit) if commit.changes[0].key == "filler" => {}
            Ok(commit) => return assert_eq!(commit.changes.len(), 2),
            Err(error) => return assert_eq!(error, LedgerError::PositionLost),
        }
    }
}

#[tokio::test]
async fn a_dropped_watch_ends_at_its_member() {
    let cluster = EtcdCluster::start(&["--election-timeout=4000"]).await;
    let ledger = cluster.open_ledger_on_members("task", &[0]).await;
    let position = ledger.read_snapshot(&[]).await.unwrap().position;
    apply_transaction(&*ledger, Transaction::new().put("key", "")).await;
    let count_watchers = async || {
        cluster
            .read_metric(0, "etcd_debugging_mvcc_watcher_total")
            .await
    };
    let mut commits = ledger.watch(position);
    commits.next().await.unwrap().unwrap();
    assert_eq!(count_watchers().await, Some(1.0));
    drop(commits);
    wait_until_async("the watch ends", async || {
        count_watchers().await == Some(0.0)
    })
    .await;
}

/// The chance that none of the clients prefers the restarted member is below 1e-7.
#[tokio::test]
async fn watches_return_to_a_restarted_member() {
    const CLIENT_COUNT: usize = 40;
    let mut cluster = EtcdCluster::start(&["--election-timeout=4000"]).await;
    let index = (cluster.find_leader().await + 1) % 3;
    set_fault(&mut cluster, index, MemberFault::Kill, true);
    let mut watches = JoinSet::new();
    for _ in 0..CLIENT_COUNT {
        let ledger = cluster.open_ledger("task").await;
        let position = ledger.read_snapshot(&[]).await.unwrap().position;
        watches.spawn(async move {
            loop {
                ledger.watch(position).next().await;
            }
        });
    }
    set_fault(&mut cluster, index, MemberFault::Kill, false);
    wait_until_async("the restarted member serves a watch", async || {
        cluster
            .read_metric(index, "etcd_debugging_mvcc_watcher_total")
            .await
            >= Some(1.0)
    })
    .await;
}

/// This ledger knows only the followers. So there is no election, and only the comparison between
/// members can reveal the fault.
#[tokio::test]
async fn reads_move_away_from_a_failed_follower() {
    let mut cluster = EtcdCluster::start(&["--election-timeout=4000"]).await;
    let leader_index = cluster.find_leader().await;
    let followers = [1, 2].map(|offset| (leader_index + offset) % 3);
    let ledger = cluster.open_ledger_on_members("task", &followers).await;
    for fault in [MemberFault::Pause, MemberFault::Isolate] {
        for index in followers {
            let start_time = Instant::now();
            set_fault(&mut cluster, index, fault, true);
            assert_eq!(ledger.get("key").await, Ok(None));
            println!("{fault:?}, outage: {:.2?}", start_time.elapsed());
            set_fault(&mut cluster, index, fault, false);
            let recovered = cluster.open_ledger_on_members("task", &[index]).await;
            wait_until_async("the follower serves again", async || {
                recovered.get("key").await.is_ok()
            })
            .await;
        }
    }
}

/// The commit takes 10 s to send, which exceeds the timeout of a call, and delays all later requests of its connection.
#[tokio::test]
async fn a_commit_on_a_slow_link_is_not_abandoned() {
    let cluster = EtcdCluster::start(&["--election-timeout=4000"]).await;
    let proxies = (cluster.members.iter()).map(|member| start_slow_proxy(&member.url, 32_000));
    let (endpoints, _tasks): (_, Vec<_>) = join_all(proxies).await.into_iter().unzip();
    let config = LedgerConfig::Etcd {
        endpoints,
        key_prefix: "task".into(),
    };
    let ledger = (open_ledger(&config, Some(&cluster.certificates.client)).await).unwrap();
    let put = Transaction::new().put("key", generate_content(0, 320_000));
    // A loaded machine can cause a failover of its own.
    for _ in 0..2 {
        if ledger.commit(put.clone()).await.is_ok() {
            return;
        }
    }
    apply_transaction(&*ledger, put).await;
}

#[tokio::test]
async fn isolated_member_gives_no_stale_answer() {
    let cluster = EtcdCluster::start(&[]).await;
    let leader_index = cluster.find_leader().await;
    let ledger = cluster
        .open_ledger_on_members("task", &[leader_index])
        .await;
    assert_eq!(ledger.get("key").await, Ok(None));

    cluster.isolate_member(Some(leader_index));
    // Messages in flight can no longer confirm the leadership after this.
    tokio::time::sleep(Duration::from_millis(50)).await;
    let (check, read, scan) = tokio::join!(
        ledger.commit(Transaction::new().require_absent("key")),
        ledger.get("key"),
        ledger.scan("", ""),
    );
    assert!(
        check.is_err() && read.is_err() && scan.is_err(),
        "{check:?} {read:?} {scan:?}"
    );
}

#[tokio::test]
async fn ledger_opens_while_the_cluster_is_down_and_keeps_its_records() {
    let mut cluster = EtcdCluster::start(&[]).await;
    let version = apply_transaction(
        &*cluster.open_ledger("task").await,
        Transaction::new().put("key", "value"),
    )
    .await;
    cluster
        .members
        .iter_mut()
        .for_each(|member| member.process = None);

    let ledger = cluster.open_ledger("task").await;
    let message = ledger.get("key").await.unwrap_err().to_string();
    assert!(
        cluster
            .members
            .iter()
            .all(|member| message.contains(member.url.as_str())),
        "{message}"
    );
    assert!(message.contains("refused"), "{message}");

    (0..2).for_each(|index| cluster.start_member(index));
    wait_until_async("two members serve", async || {
        ledger.get("key").await.is_ok()
    })
    .await;
    assert_eq!(ledger.get("key").await.unwrap().unwrap().version, version);
}

#[tokio::test]
async fn certificate_of_another_authority_is_rejected() {
    let cluster = EtcdCluster::start(&[]).await;
    let other = Certificates::generate();
    let client = cluster.certificates.get_foreign_client(&other);
    let ledger = open_ledger(&cluster.get_config("task", &[0, 1, 2]), Some(&client))
        .await
        .unwrap();
    assert!(
        ledger
            .commit(Transaction::new().put("key", "value"))
            .await
            .is_err()
    );
    assert_eq!(cluster.open_ledger("task").await.get("key").await, Ok(None));
}

const SMALL_QUOTA: &[&str] = &["--quota-backend-bytes=16000000", "--election-timeout=4000"];

#[tokio::test]
async fn maintenance_keeps_the_database_under_its_quota() {
    let cluster = EtcdCluster::start(SMALL_QUOTA).await;
    // With one member, a slow machine causes no failover, which would fail a commit.
    let ledger = cluster.open_ledger_on_members("task", &[0]).await;
    let value = generate_content(0, 200_000);
    // 60 MB in all, against a quota of 16 MB.
    for round in 0..60 {
        let puts = (0..5).fold(Transaction::new(), |puts, index| {
            puts.put(format!("rounds/{round}/{index}"), value.clone())
        });
        apply_transaction(
            &*ledger,
            puts.delete_prefix(format!("rounds/{}/", round - 1)),
        )
        .await;
        ledger.maintain().await.unwrap();
    }
    assert_eq!(ledger.scan("rounds/", "").await.unwrap().len(), 5);
}

#[tokio::test]
async fn exhausted_quota_recovers_without_a_call_to_maintain() {
    let cluster = EtcdCluster::start(SMALL_QUOTA).await;
    let ledger = cluster.open_ledger("task").await;
    apply_transaction(&*ledger, Transaction::new().put("retained", "value")).await;
    let overwrite = Transaction::new().put("key", generate_content(0, 1_000_000));
    wait_until_async("the quota is exhausted", async || {
        matches!(
            ledger.commit(overwrite.clone()).await,
            Err(LedgerError::Full(_))
        )
    })
    .await;
    wait_until_async("commits succeed again", async || {
        ledger.commit(overwrite.clone()).await.is_ok()
    })
    .await;
    assert_eq!(
        ledger.get("retained").await.unwrap().unwrap().value,
        "value"
    );
}

#[tokio::test]
async fn live_records_over_the_quota_cause_no_defragmentation_loop() {
    let cluster = EtcdCluster::start(SMALL_QUOTA).await;
    let ledger = cluster.open_ledger("task").await;
    let value = generate_content(0, 200_000);
    let mut record_count = 0;
    let mut exhaust_quota = async || {
        loop {
            record_count += 1;
            let put = Transaction::new().put(format!("live/{record_count}"), value.clone());
            if matches!(ledger.commit(put).await, Err(LedgerError::Full(_))) {
                return;
            }
        }
    };
    const RECOVERY_COUNT: u8 = 8;
    for _ in 0..RECOVERY_COUNT {
        exhaust_quota().await;
        ledger.maintain().await.unwrap();
    }
    let metric = "etcd_disk_backend_defrag_duration_seconds_count";
    let defragmentation_count = cluster.read_metric(0, metric).await.unwrap();
    assert!(
        defragmentation_count < f64::from(RECOVERY_COUNT / 2),
        "{defragmentation_count}"
    );

    let delete = Transaction::new().delete_prefix("live/");
    let put = Transaction::new().put("key", value);
    wait_until_async("commits succeed again", async || {
        ledger.commit(delete.clone()).await.is_ok() && ledger.commit(put.clone()).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_member_with_other_data_than_the_majority_is_not_used() {
    let mut cluster = EtcdCluster::start(&[]).await;
    cluster.fork_member(2);
    for (member_indices, commit_count) in [(&[2][..], 1), (&[0, 1], 3)] {
        let ledger = cluster.open_ledger_on_members("task", member_indices).await;
        for index in 0..commit_count {
            let change = Transaction::new().put("key", index.to_string());
            wait_until_async("the commit applies", async || {
                ledger.commit(change.clone()).await.is_ok()
            })
            .await;
        }
    }
    // Each client ranks the members at random.
    for _ in 0..20 {
        let ledger = cluster.open_ledger("task").await;
        assert_eq!(ledger.get("key").await.unwrap().unwrap().value, "2");
    }
    let members = cluster.open_ledger("task").await.check_members().await;
    let has_errors = Vec::from_iter(members.iter().map(|member| member.error.is_some()));
    assert_eq!(has_errors, [false, false, true]);
}

/// The leader ignores a change of the members while it has not applied the previous one, and sends no error.
#[tokio::test]
async fn a_change_of_a_member_that_the_leader_ignores_is_repeated() {
    let cluster = EtcdCluster::start(&[]).await;
    let endpoints = [cluster.members[cluster.find_leader().await].url.clone()];
    let move_member = async |index| {
        let peer_url = (cluster.get_peer_url(index)).replace("127.0.0.1", "localhost");
        let tls = &cluster.certificates.client;
        set_etcd_peer_url(&endpoints, tls, &format!("m{index}"), &peer_url).await
    };
    for result in join_all((0..3).map(move_member)).await {
        result.unwrap();
    }
}

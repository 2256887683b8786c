//! The behaviour that every ledger must have.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use onesum_storage::testing::MemoryLedger;
use onesum_storage::{
    CommitStatus, Ledger, LedgerConfig, LedgerError, MAX_TRANSACTION_OPERATIONS,
    MAX_TRANSACTION_SIZE, Position, Transaction, create_ledger,
};

use crate::support::etcd::EtcdCluster;
use crate::support::{append_to_log, apply_transaction, generate_content, read_log};

/// Independent handles to one empty ledger.
type Handles = [Arc<dyn Ledger>; 2];

#[tokio::test]
async fn memory_ledger_conforms() {
    run_suite(async |_| {
        let ledger = MemoryLedger::new();
        [ledger.clone(), ledger].map(|handle| Arc::new(handle) as _)
    })
    .await;
}

#[tokio::test]
async fn sqlite_ledger_conforms() {
    let directory = tempfile::tempdir().unwrap();
    run_suite(async |name| {
        let config = LedgerConfig::Sqlite {
            path: directory.path().join(name).join("ledger.db"),
        };
        let (first, second) =
            tokio::join!(create_ledger(&config, None), create_ledger(&config, None));
        [first.unwrap(), second.unwrap()]
    })
    .await;
}

#[tokio::test]
async fn etcd_ledger_conforms() {
    // The suite expects no unknown outcome, so a slow machine must cause no election and no
    // failover. With one member each, the handles also always read through different members.
    let cluster = EtcdCluster::start(&["--election-timeout=4000"]).await;
    run_suite(async |name| {
        [
            cluster.open_ledger_on_members(name, &[0]).await,
            cluster
                .open_ledger_on_members(&format!("{name}/"), &[1])
                .await,
        ]
    })
    .await;
}

/// Each ledger's name is a prefix of the previous one's, which must not make them overlap.
async fn run_suite(create_ledger: impl AsyncFn(&str) -> Handles) {
    check_watch_yields_whole_commits(create_ledger("ledger1234567890").await).await;
    check_watch_of_large_commits(create_ledger("ledger123456789").await).await;
    check_compaction_margin(create_ledger("ledger12345678").await).await;
    check_conditions(create_ledger("ledger1234567").await).await;
    check_versions_are_not_reused(create_ledger("ledger123456").await).await;
    check_key_ranges(create_ledger("ledger12345").await).await;
    check_limits(create_ledger("ledger1234").await).await;
    check_large_scan(create_ledger("ledger123").await).await;
    check_concurrent_appends(create_ledger("ledger12").await).await;
}

async fn scan_keys(ledger: &dyn Ledger, prefix: &str, start: &str) -> Vec<String> {
    let records = ledger.scan(prefix, start).await.unwrap();
    records.into_iter().map(|record| record.key).collect()
}

async fn check_conditions([writer, reader]: Handles) {
    assert_eq!(
        writer.read_id().await.unwrap(),
        reader.read_id().await.unwrap()
    );
    assert_eq!(reader.get("a").await, Ok(None));
    let creation = Transaction::new()
        .require_absent("a")
        .put("a", "1")
        .put("empty", "");
    let version = apply_transaction(&*writer, creation.clone()).await;
    let before = reader.scan("", "").await.unwrap();
    assert_eq!(
        (&*before[0].key, &before[0].value[..], before[0].version),
        ("a", &b"1"[..], version)
    );
    assert_eq!((before[1].value.len(), before[1].version), (0, version));
    assert_eq!(reader.get("a").await.unwrap().as_ref(), Some(&before[0]));

    let holding = Transaction::new().require_version("a", version);
    for failing in [
        creation,
        Transaction::new().require_absent("empty"),
        holding
            .clone()
            .require_absent("empty")
            .delete("a")
            .put("b", "2"),
        holding
            .clone()
            .require_version("absent", version)
            .delete_prefix("a"),
    ] {
        assert_eq!(writer.commit(failing).await, Ok(CommitStatus::Conflict));
    }
    apply_transaction(&*reader, holding.clone()).await;
    apply_transaction(
        &*reader,
        Transaction::new().delete("absent").delete_prefix("abs"),
    )
    .await;
    assert_eq!(reader.scan("", "").await.unwrap(), before);

    // Writing the same value again still changes the version.
    assert!(apply_transaction(&*writer, holding.clone().put("a", "1")).await > version);
    assert_eq!(reader.commit(holding).await, Ok(CommitStatus::Conflict));
}

async fn check_versions_are_not_reused([first, second]: Handles) {
    let creation = Transaction::new().require_absent("key").put("key", "value");
    let old_version = apply_transaction(&*first, creation.clone()).await;
    apply_transaction(&*first, Transaction::new().delete("key")).await;
    first.maintain().await.unwrap();
    second.maintain().await.unwrap();
    assert!(apply_transaction(&*second, creation).await > old_version);
    let stale = Transaction::new()
        .require_version("key", old_version)
        .delete("key");
    assert_eq!(first.commit(stale).await, Ok(CommitStatus::Conflict));
}

async fn check_key_ranges([ledger, _]: Handles) {
    let keys = [
        "r",
        "r%",
        "r/1",
        "r/1/a",
        "r/1/b",
        "r/10/a",
        "r0",
        "r\u{7f}",
        "r\u{7f}x",
        "ré",
        "r\u{10ffff}",
        "s",
    ];
    let puts = keys
        .iter()
        .rev()
        .fold(Transaction::new(), |puts, &key| puts.put(key, key));
    apply_transaction(&*ledger, puts).await;
    for prefix in keys.into_iter().chain(["", "r/", "r/1/", "R", "r_", "z"]) {
        for start in ["", "r/1/a", "r/1/aa", "z"] {
            let expected: Vec<_> = keys
                .into_iter()
                .filter(|key| key.starts_with(prefix) && *key >= start)
                .collect();
            assert_eq!(
                scan_keys(&*ledger, prefix, start).await,
                expected,
                "{prefix:?} from {start:?}"
            );
        }
        let expected: Vec<_> = (keys
            .into_iter()
            .filter(|key| key.starts_with(prefix))
            .take(2))
        .collect();
        let listed = ledger.list_keys(prefix, 2.try_into().unwrap()).await;
        assert_eq!(listed.unwrap(), expected, "{prefix:?}");
    }
    let deletes = Transaction::new()
        .delete_prefix("r/1/")
        .delete_prefix("r\u{7f}")
        .delete("r");
    apply_transaction(&*ledger, deletes).await;
    assert_eq!(
        scan_keys(&*ledger, "", "").await,
        ["r%", "r/1", "r/10/a", "r0", "ré", "r\u{10ffff}", "s"]
    );
}

async fn check_limits([ledger, _]: Handles) {
    let largest = Transaction::new().put("k", generate_content(0, MAX_TRANSACTION_SIZE - 1));
    let longest = (0..MAX_TRANSACTION_OPERATIONS).fold(Transaction::new(), |puts, index| {
        puts.put(index.to_string(), "")
    });
    for invalid in [
        largest.clone().delete("x"),
        longest.clone().require_absent("x"),
        Transaction::new().put("", "value"),
        Transaction::new().delete_prefix(""),
        Transaction::new().put("a", "1").put("a", "2"),
        Transaction::new().delete("a").put("a", "1"),
        Transaction::new().put("a/b", "1").delete_prefix("a/"),
    ] {
        assert!(matches!(
            ledger.commit(invalid).await,
            Err(LedgerError::InvalidTransaction(_))
        ));
    }
    assert_eq!(ledger.scan("", "").await, Ok(Vec::new()));
    apply_transaction(&*ledger, largest).await;
    apply_transaction(&*ledger, longest).await;
    assert_eq!(
        scan_keys(&*ledger, "", "").await.len(),
        MAX_TRANSACTION_OPERATIONS + 1
    );
}

/// More than one page of the largest records, and ten times the default message limit of gRPC.
/// Small records raise etcd's page size until a page of the large ones exceeds the response limit.
async fn check_large_scan([writer, reader]: Handles) {
    let sizes = [vec![1; 96], vec![MAX_TRANSACTION_SIZE - 100; 34]].concat();
    let values: Vec<_> = (0..)
        .zip(sizes)
        .map(|(seed, size)| generate_content(seed, size))
        .collect();
    for value in &values {
        append_to_log(&*writer, value.clone())
            .await
            .unwrap()
            .unwrap();
    }
    assert!(read_log(&*reader).await == values);
}

/// Scans of several pages run while writers race and maintenance discards old revisions.
async fn check_concurrent_appends(handles: Handles) {
    const APPENDS_PER_WRITER: usize = 40;
    let writers = (0..4).map(async |writer_index| {
        let mut appends = Vec::new();
        while appends.len() < APPENDS_PER_WRITER {
            let value = Bytes::from(format!("{writer_index}-{}", appends.len()));
            let index = append_to_log(&*handles[writer_index % 2], value.clone())
                .await
                .unwrap();
            appends.extend(index.map(|index| (index, value)));
        }
        appends
    });
    let scanning = async {
        loop {
            let (log, maintenance) = tokio::join!(read_log(&*handles[0]), handles[1].maintain());
            maintenance.unwrap();
            if log.len() == 4 * APPENDS_PER_WRITER {
                return log;
            }
            tokio::task::yield_now().await;
        }
    };
    let (appends, log) = tokio::join!(join_all(writers), scanning);
    for (index, value) in appends.into_iter().flatten() {
        assert_eq!(log[index], value);
    }
}

/// A snapshot and the commits after it give every later state, while another handle writes.
async fn check_watch_yields_whole_commits([writer, reader]: Handles) {
    let first = Transaction::new().put("a/0", "").put("b", "").put("c", "");
    apply_transaction(&*writer, first).await;
    let snapshot = reader.read_snapshot(&["b", "a/"]).await.unwrap();
    let keys: Vec<_> = snapshot.records.iter().map(|record| &record.key).collect();
    assert_eq!(keys, ["b", "a/0"]);

    let mut commits = reader.watch(snapshot.position);
    let mut copy: BTreeMap<_, _> = (writer.scan("", "").await.unwrap().into_iter())
        .map(|record| (record.key, (record.value, record.version)))
        .collect();
    let transactions = [
        Transaction::new()
            .put("a/1", "x")
            .put("a/10", "")
            .delete("absent"),
        Transaction::new().delete("a/1").put("b", "y"),
        Transaction::new().delete_prefix("a/").delete("a/0"),
        Transaction::new().put("b", "y"),
    ];
    for transaction in transactions {
        let conflict = writer.commit(transaction.clone().require_absent("c")).await;
        assert_eq!(conflict, Ok(CommitStatus::Conflict));
        let version = apply_transaction(&*writer, transaction).await;
        let commit = commits.next().await.unwrap().unwrap();
        assert_eq!(commit.position.version, version);
        for change in commit.changes {
            match change.value {
                Some(value) => drop(copy.insert(change.key, (value, version))),
                None => drop(copy.remove(&change.key).unwrap()),
            }
        }
        let current = reader.read_snapshot(&[""]).await.unwrap();
        assert_eq!(current.position, commit.position);
        let records = (current.records.into_iter())
            .map(|record| (record.key, (record.value, record.version)));
        assert_eq!(copy, records.collect());
    }
}

/// etcd sends these in one response, which exceeds its limit on requests.
async fn check_watch_of_large_commits([writer, reader]: Handles) {
    let start = reader.read_snapshot(&[]).await.unwrap().position;
    let value = generate_content(0, MAX_TRANSACTION_SIZE / 4);
    for _ in 0..5 {
        let puts = ["a", "b", "c"]
            .into_iter()
            .fold(Transaction::new(), |puts, key| puts.put(key, value.clone()));
        apply_transaction(&*writer, puts).await;
    }
    let commits: Vec<_> = reader.watch(start).take(5).try_collect().await.unwrap();
    assert!(commits.iter().all(|commit| commit.changes.len() == 3));
    let end = reader.read_snapshot(&[]).await.unwrap().position;
    assert_eq!(commits[4].position, end);
    assert_ne!(commits[3].position.commit_id, end.commit_id);
}

async fn check_compaction_margin([writer, reader]: Handles) {
    let read_next = async |position| reader.watch(position).next().await.unwrap();
    apply_transaction(&*writer, Transaction::new().put("a", "")).await;
    let first = reader.read_snapshot(&[]).await.unwrap().position;
    apply_transaction(&*writer, Transaction::new().put("b", "")).await;
    writer.maintain().await.unwrap();
    let second = read_next(first).await.unwrap().position;

    let version = apply_transaction(&*writer, Transaction::new().delete("a")).await;
    writer.maintain().await.unwrap();
    assert_eq!(read_next(first).await, Err(LedgerError::PositionLost));
    assert_eq!(read_next(second).await.unwrap().position.version, version);

    // A restored ledger has another commit at the same version.
    let other_commit = Position {
        commit_id: first.commit_id,
        ..second
    };
    assert_eq!(
        read_next(other_commit).await,
        Err(LedgerError::PositionLost)
    );
}

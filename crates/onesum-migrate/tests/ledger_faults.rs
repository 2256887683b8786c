//! The conversion of each release's ledger, with a failure before and after each of its commits.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;

use onesum_log::RecoveryBase;
use onesum_migrate::{ConversionError, LedgerSnapshot};
use onesum_protocol::{RoundNumber, SigningKey, Trust};
use onesum_quorum::LinkRequest;
use onesum_state::StateError;
use onesum_state::ledger::{Head, LedgerTrust, keys};
use onesum_storage::testing::{CallKind, Fault, FaultInjector, build_map};
use onesum_storage::{Ledger, LedgerConfig, LedgerId, Transaction, open_ledger};
use tempfile::TempDir;

/// Each fixture has an unfinished round, so its genesis leaves a gap up to this round.
const FIRST_ROUND: RoundNumber = RoundNumber(2_000_001);

const FIXTURES: [&str; 7] = [
    "v2/local",
    "v3/73a71b8-local",
    "v3/dcf348c-recovered",
    "v4/1004ca0-local",
    "v5/650c5a4-local",
    "v6/local",
    "v6/recovered",
];

struct Fixture {
    directory: TempDir,
    trust: Trust,
}

impl Fixture {
    fn extract(name: &str) -> Self {
        let directory = TempDir::new().unwrap();
        onesum_testing::extract_fixture(name, directory.path());
        let text = fs::read_to_string(directory.path().join("task/trust.toml")).unwrap();
        let trust = Trust::from_toml(&text).unwrap();
        Self { directory, trust }
    }

    async fn copy_ledger(&self) -> Arc<dyn Ledger> {
        let copy = TempDir::new_in(&self.directory).unwrap().keep();
        for entry in fs::read_dir(self.directory.path().join("task/storage/ledger")).unwrap() {
            let entry = entry.unwrap();
            fs::copy(entry.path(), copy.join(entry.file_name())).unwrap();
        }
        let path = copy.join("ledger.sqlite");
        open_ledger(&LedgerConfig::Sqlite { path }, None)
            .await
            .unwrap()
    }

    async fn read_snapshot(&self, ledger: &dyn Ledger) -> LedgerSnapshot {
        LedgerSnapshot::read(ledger, &self.trust)
            .await
            .unwrap()
            .unwrap()
    }

    async fn migrate_ledger(
        &self,
        ledger: &dyn Ledger,
        snapshot: &LedgerSnapshot,
    ) -> Result<(), ConversionError> {
        let map = build_map(LedgerId::Memory(0), &["a", "b", "c"], 3);
        let trust = Trust {
            task: snapshot.task.clone(),
            ..self.trust.clone()
        };
        let base = RecoveryBase::for_migration(&trust, snapshot.last_outcome.clone(), FIRST_ROUND);
        let [first_key, second_key] = [0, 1].map(|index| {
            let path = self
                .directory
                .path()
                .join(format!("task/authority/owner-{index}.key"));
            SigningKey::from_file_bytes(&fs::read(path).unwrap()).unwrap()
        });
        let genesis =
            LinkRequest::sign_recovery(base.unwrap(), 0, [(0, &first_key), (1, &second_key)]);
        snapshot
            .migrate_ledger(ledger, &self.trust, &map, &genesis, &BTreeSet::new())
            .await
    }

    async fn read_head(&self, ledger: &dyn Ledger) -> Result<Head, StateError> {
        Head::read_required(ledger, &LedgerTrust::new(self.trust.clone())).await
    }
}

async fn read_records(ledger: &dyn Ledger) -> BTreeMap<String, Vec<u8>> {
    let records = ledger.scan("", "").await.unwrap().into_iter();
    records
        .map(|record| (record.key, record.value.into()))
        .collect()
}

#[tokio::test]
async fn repetition_after_any_failed_commit_gives_the_same_ledger() {
    for name in FIXTURES {
        let (fixture, faults) = (Fixture::extract(name), FaultInjector::new());
        let ledger = faults.wrap_ledger(fixture.copy_ledger().await);
        let snapshot = fixture.read_snapshot(&*ledger).await;
        fixture.migrate_ledger(&*ledger, &snapshot).await.unwrap();
        let calls = faults.take_calls().into_iter();
        let commit_count = calls.filter(|call| call.kind == CallKind::Commit).count();
        let expected = read_records(&*ledger).await;
        assert!(
            !expected
                .keys()
                .any(|key| key.trim_start_matches("head/").starts_with("store")),
            "{name}"
        );
        assert_eq!(snapshot.member_count, 1_000, "{name}");
        assert!(
            !expected.keys().any(|key| key.starts_with("rounds/")),
            "{name}"
        );

        for (index, fault) in (0..commit_count)
            .flat_map(|index| [(index, Fault::FailBefore), (index, Fault::FailAfter)])
        {
            let ledger = faults.wrap_ledger(fixture.copy_ledger().await);
            let mut indexes = 0..;
            let _fault = faults.inject_once(fault, move |call| {
                call.kind == CallKind::Commit && indexes.next() == Some(index)
            });
            let error = fixture
                .migrate_ledger(&*ledger, &snapshot)
                .await
                .unwrap_err();
            assert!(!matches!(error, ConversionError::LedgerInUse));
            if (index + 1, fault) != (commit_count, Fault::FailAfter) {
                let head = fixture.read_head(&*ledger).await;
                assert!(
                    matches!(head, Err(StateError::UnmigratedLedger)),
                    "{name} {index}"
                );
                let snapshot = fixture.read_snapshot(&*ledger).await;
                fixture.migrate_ledger(&*ledger, &snapshot).await.unwrap();
            }
            fixture.read_head(&*ledger).await.unwrap();
            assert!(
                read_records(&*ledger).await == expected,
                "{name} {index} {fault:?}"
            );
        }
    }
}

#[tokio::test]
async fn ledger_whose_clock_has_run_since_the_snapshot_is_not_converted() {
    for name in ["v3/73a71b8-local", "v6/local"] {
        let fixture = Fixture::extract(name);
        let ledger = fixture.copy_ledger().await;
        let snapshot = fixture.read_snapshot(&*ledger).await;
        let expected = read_records(&*ledger).await;
        let tick = Transaction::new().put(keys::CLOCK, expected[keys::CLOCK].clone());
        let _unconditional = ledger.commit(tick).await.unwrap();
        let result = fixture.migrate_ledger(&*ledger, &snapshot).await;
        assert!(
            matches!(result, Err(ConversionError::LedgerInUse)),
            "{name}"
        );
        assert!(read_records(&*ledger).await == expected, "{name}");
    }
}

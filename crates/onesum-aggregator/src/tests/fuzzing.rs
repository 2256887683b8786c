//! Seeded mutation of every record and blob that an aggregator decodes.

use onesum_admin::BackupManifest;
use onesum_protocol::api::{RefusalReason, RefusedUpload};
use onesum_protocol::testing::{Fixture, generate_mutants};
use onesum_protocol::{DeviceId, Digest, Document, MemberList, RoundNumber};
use onesum_state::ledger::{
    Batch, BatchFile, Checkpoint, CommandHistory, Decisions, Head, LeaseRecord, LedgerTrust,
    NewMembers, NodeRecord, ProcessId, RevocationRecord, RoundLog, RoundTimerRecord,
    build_ledger_start, keys,
};
use onesum_storage::testing::{MemoryLedger, build_map};
use onesum_storage::{Ledger, Transaction};

use onesum_state::{StateError, StepError};

const MUTANT_COUNT: usize = 3_000;
const ROUND: RoundNumber = RoundNumber::FIRST;

fn build_batch(fixture: &Fixture) -> Batch {
    let round = fixture.derive_round(ROUND);
    let members = NewMembers {
        checkpoint: Checkpoint {
            process: ProcessId(1),
            attempt: 7,
            digest: Digest([1; 32]),
            holder_ids: [Some(0), Some(4)],
        },
        batch_file: BatchFile {
            digest: Digest([2; 32]),
            holder_ids: [Some(1), None],
        },
        entries: Vec::from([0, 1].map(|index| fixture.prepare(&round, index, &[1]).entry)),
    };
    let refusal = RefusedUpload {
        device_id: DeviceId([1; 16]),
        reason: RefusalReason::Proof,
        is_confirmed: true,
    };
    Batch {
        process: ProcessId(1),
        members: Some(members),
        refusals: vec![refusal; 2],
    }
}

/// The decoder must accept some mutants, and only those that encoding its result reproduces.
fn fuzz_document<T: Document>(document: &T) {
    let accepted_count = generate_mutants(&document.to_bytes(), MUTANT_COUNT)
        .filter_map(|bytes| Some((T::from_bytes(&bytes).ok()?, bytes)))
        .inspect(|(decoded, bytes)| assert_eq!(&decoded.to_bytes(), bytes))
        .count();
    assert!((1..MUTANT_COUNT).contains(&accepted_count), "{}", T::NAME);
}

#[test]
fn mutated_documents_are_refused_or_round_trip() {
    let fixture = Fixture::new(1);
    fuzz_document(&build_batch(&fixture));
    fuzz_document(&NodeRecord::new(ROUND));
    fuzz_document(&RoundTimerRecord::default());
    fuzz_document(&LeaseRecord {
        holder: ProcessId(1),
    });
    let decision = RevocationRecord {
        version: Default::default(),
        is_revoked: true,
    };
    fuzz_document(&BackupManifest {
        commands: CommandHistory::from_count(2, None),
        pending_round: ROUND,
        decisions: Decisions {
            devices: [1, 2, 3]
                .map(|byte| (DeviceId([byte; 16]), decision))
                .into(),
            ..Decisions::default()
        },
        ..BackupManifest::new(fixture.trust.task.digest())
    });
}

#[tokio::test]
async fn mutated_ledger_records_are_read_or_reported_as_fatal() {
    let fixture = Fixture::new(1);
    let (task, round) = (&fixture.trust.task, fixture.derive_round(ROUND));
    let outcome = fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default());
    let original = MemoryLedger::new();
    let map = build_map(original.read_id().await.unwrap(), &["a", "b", "c"], 3);
    let start = build_ledger_start(task, &map, None);
    let _applied = original.commit(start).await.unwrap();
    let records = Transaction::new().put(keys::OUTCOME, fixture.certify(outcome).to_bytes());
    let max_clients = task.parameters().max_clients;
    let records = RoundLog::new(ROUND, max_clients).build_append(records, &build_batch(&fixture));
    let _applied = original.commit(records).await.unwrap();

    for record in original.scan("", "").await.unwrap() {
        let mut error_count = 0;
        for bytes in generate_mutants(&record.value, MUTANT_COUNT) {
            let ledger = original.create_snapshot();
            let mutation = Transaction::new().put(&record.key, bytes);
            let _applied = ledger.commit(mutation).await.unwrap();
            let read = async {
                let head = Head::read(&ledger, &LedgerTrust::new(fixture.trust.clone()))
                    .await?
                    .unwrap();
                assert!(head.pending_round() >= RoundNumber::FIRST);
                RoundLog::read(&ledger, ROUND, max_clients).await.map(drop)
            };
            let result: Result<(), StateError> = read.await;
            if let Err(error) = result {
                assert!(error.is_fatal(), "{error}");
                error_count += 1;
            }
        }
        assert!((1..MUTANT_COUNT).contains(&error_count), "{}", record.key);
    }
}

//! What a recovery continues, after the loss of every replica and of the ledger's latest records.

use onesum_admin::{AdminError, ConfigurationChange, LostResults, RestoreOptions, ResultRetention};
use onesum_protocol::{Digest, Document, RoundNumber, Witness};
use onesum_quorum::Quorum;
use onesum_state::ledger::{Head, LedgerTrust, keys};
use onesum_state::recovery::record_log_state;
use onesum_storage::{Ledger, StoreId, Transaction};

use crate::harness::*;

/// Has the replicas abort the pending round, and records that as a finalizer does.
async fn record_outcome(deployment: &Deployment) {
    let trust = LedgerTrust::new(deployment.connect().read_trust().await.unwrap());
    let (ledger, links) = (&*deployment.ledger, deployment.enclave.to_links());
    let head = Head::read_required(ledger, &trust).await.unwrap();
    let quorum = Quorum::with_links(trust.file().clone(), links);
    let announcement = quorum.fetch_announcement(head.pending_round()).await;
    let round = announcement.unwrap().verify(&head.trust).unwrap();
    let (fixture, previous_digest) = (&deployment.enclave.fixture, head.compute_chain_digest());
    let outcome = fixture.build_aborted_outcome(&round, previous_digest, &Default::default());
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    record_log_state(ledger, &trust, &quorum).await.unwrap();
    let close = head.build_close(round.number().next(), head.clock.value);
    let _applied = ledger
        .commit(head.record_outcome(close, &certificate))
        .await
        .unwrap();
}

fn lose_replicas(deployment: &Deployment) {
    let replicas = &deployment.enclave.replicas;
    replicas.iter().for_each(|replica| replica.stop());
    replicas.iter().for_each(|replica| replica.wipe());
}

#[tokio::test(start_paused = true)]
async fn a_recovery_on_an_old_ledger_continues_the_latest_map_of_the_stores() {
    let deployment = Deployment::start().await;
    let (snapshot, admin) = (deployment.ledger.create_snapshot(), deployment.connect());
    let ledger = admin.verify_ledger().await.unwrap();
    let change = ConfigurationChange {
        retained_rounds: Some(1_000),
        ..Default::default()
    };
    ledger.configure(change).await.unwrap();
    ledger.add_store(build_new_store("new")).await.unwrap();
    (ledger.remove_store(StoreId(0), LostResults::Refuse).await).unwrap();
    let latest = deployment.read_agreed_map().await;

    lose_replicas(&deployment);
    deployment.ledger.restore_snapshot(&snapshot);
    let recovered = deployment.recover().await;
    assert_eq!(
        (recovered.task, recovered.stores),
        (latest.task, latest.stores)
    );
}

#[tokio::test(start_paused = true)]
async fn a_recovery_after_the_loss_of_the_ledger_and_every_replica_extends_the_chain_of_the_backup()
{
    let (mut deployment, directory) = (Deployment::start().await, tempfile::tempdir().unwrap());
    deployment.recover().await;
    let (admin, owner_keys) = (deployment.connect(), &deployment.enclave.fixture.owner_keys);
    let ledger = admin.verify_ledger().await.unwrap();
    let signing = ledger.sign_roster_change([&owner_keys[1], &owner_keys[2]], |roster| {
        roster.measurements.push(Digest([7; 32]))
    });
    let request = signing.await.unwrap().unwrap();
    deployment.enclave.permit_link(&request);
    ledger.begin_roster_change(&request).await.unwrap();
    let saved = admin.complete_link().await.unwrap().task;
    let ledger = admin.verify_ledger().await.unwrap();
    (ledger
        .write_backup(directory.path(), ResultRetention::All)
        .await)
        .unwrap();

    lose_replicas(&deployment);
    deployment.lose_ledger();
    let options = RestoreOptions {
        backup: Some(directory.path().into()),
        ..build_restore_options()
    };
    let report = deployment.connect().restore(options).await.unwrap();
    assert!(report.replica_error.is_some());
    deployment.recover().await;
    let admin = deployment.connect();
    let task = admin.read_trust().await.unwrap().task;
    assert_eq!((task.recovery_count(), task.links().len()), (2, 4));
    assert_eq!(&task.links()[..3], saved.links());
    assert_eq!(deployment.restore().await.unwrap().replaced_ledger_id, None);
    assert_eq!(
        deployment.read_agreed_map().await.ledger_id,
        deployment.ledger.read_id().await.unwrap()
    );
}

#[tokio::test(start_paused = true)]
async fn a_recovery_extends_the_ledger_and_supersedes_a_fork_and_every_witnessed_round() {
    let deployment = Deployment::start().await;
    let (admin, fixture) = (deployment.connect(), &deployment.enclave.fixture);
    let [first, second, _] = &fixture.owner_keys;
    // A copy with its own replicas has recovered once, and its owners have signed a second recovery.
    let copy = Deployment::start().await;
    copy.recover().await;
    for _ in 0..2 {
        record_outcome(&copy).await;
    }
    let fork_request = copy.permit_recovery().await;
    deployment.recover().await;
    record_outcome(&deployment).await;
    let link_digest = admin.read_trust().await.unwrap().task.link_digest();
    lose_replicas(&deployment);
    let inspection = admin.inspect_replicas().await.unwrap();
    let plan_recovery = async |known_request| {
        let signing = admin.sign_recovery([first, second], known_request, &inspection, &[]);
        let proposal = signing.await.unwrap().to_proposal();
        (Some(proposal.previous_digest), proposal.recovery_count)
    };
    assert_eq!(plan_recovery(None).await, (link_digest, 2));
    assert_eq!(plan_recovery(Some(&fork_request)).await, (link_digest, 3));

    let later = fixture.recover(None, 7);
    let round = later.derive_round(RoundNumber(7_000_000_002));
    let witness = Witness {
        descriptor: Some(later.certify(*round.descriptor())),
        ..Witness::default()
    };
    let halt = Transaction::new().put(keys::ROLLBACK, witness.to_bytes());
    let _unconditional = deployment.ledger.commit(halt).await.unwrap();
    assert_eq!(plan_recovery(None).await, (link_digest, 8));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_continues_a_fork_that_has_outcomes_if_the_ledger_has_none() {
    let (original, copy) = (Deployment::start().await, Deployment::start().await);
    let directory = tempfile::tempdir().unwrap();
    original.recover().await;
    record_outcome(&original).await;
    let admin = original.connect();
    let ledger = admin.verify_ledger().await.unwrap();
    (ledger
        .write_backup(directory.path(), ResultRetention::All)
        .await)
        .unwrap();

    copy.recover().await;
    let options = RestoreOptions {
        backup: Some(directory.path().into()),
        store_addresses: Vec::new(),
    };
    let error = copy.connect().restore(options).await.unwrap_err();
    assert!(matches!(error, AdminError::Halted), "{error}");
    copy.recover().await;
    let task = copy.connect().read_trust().await.unwrap().task;
    assert_eq!(task.epoch().unwrap().gap_start, RoundNumber(1_000_000_002));
}

#[tokio::test(start_paused = true)]
async fn two_copies_that_recover_from_one_state_get_different_cluster_ids() {
    let deployment = Deployment::start().await;
    let (snapshot, mut cluster_ids) = (deployment.ledger.create_snapshot(), Vec::new());
    for _ in 0..2 {
        deployment.ledger.restore_snapshot(&snapshot);
        let request = deployment.permit_recovery().await;
        let map = deployment.connect().begin_recovery(&request, &[]).await;
        cluster_ids.push(map.unwrap().cluster_id);
    }
    assert_ne!(cluster_ids[0], cluster_ids[1]);
}

#[tokio::test(start_paused = true)]
async fn a_request_with_a_foreign_key_too_many_absent_replicas_or_a_used_count_is_refused() {
    let deployment = Deployment::start().await;
    let (admin, fixture) = (deployment.connect(), &deployment.enclave.fixture);
    let inspection = admin.inspect_replicas().await.unwrap();
    let [first, second, _] = &fixture.owner_keys;
    let result = admin
        .sign_recovery([first, &fixture.trainer_key], None, &inspection, &[])
        .await;
    assert!(
        matches!(result, Err(AdminError::UnknownOwnerKey(_))),
        "{result:?}"
    );
    for absent_indexes in [&[0, 1][..], &[4]] {
        let result = admin
            .sign_recovery([first, second], None, &inspection, absent_indexes)
            .await;
        assert!(
            matches!(result, Err(AdminError::InvalidAbsentIndexes { .. })),
            "{result:?}"
        );
    }
    let superseded = deployment.permit_recovery().await;
    deployment.recover().await;
    let result = admin.begin_recovery(&superseded, &[]).await;
    assert!(
        matches!(result, Err(AdminError::OutdatedRequest)),
        "{result:?}"
    );
}

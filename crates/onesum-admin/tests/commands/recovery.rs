//! What a recovery continues, after the loss of every replica and of the ledger's latest records.

use onesum_admin::{
    AdminError, ConfigurationChange, LostResults, OwnerRecords, RestoreOptions, ResultRetention,
};
use onesum_protocol::{Digest, Document, LinkKind, RoundNumber, Trust, Witness};
use onesum_quorum::Quorum;
use onesum_state::ledger::{Head, LedgerTrust, keys};
use onesum_state::recovery::record_log_state;
use onesum_storage::testing::{Fault, FaultInjector};
use onesum_storage::{ClusterId, Ledger, StoreId, Transaction};

use crate::harness::*;

/// Has the replicas abort the pending round, and records that as a finalizer does.
pub async fn record_outcome(deployment: &Deployment) {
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

pub fn lose_replicas(deployment: &Deployment) {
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
async fn a_recovery_without_a_mark_needs_each_store_that_is_not_declared_lost() {
    let deployment = Deployment::start().await;
    let (snapshot, admin) = (deployment.ledger.create_snapshot(), deployment.connect());
    let other_disks = [0, 1, 3].map(|index| deployment.get_disk(index));
    let old_disks = other_disks.each_ref().map(|disk| disk.create_snapshot());
    let change = ConfigurationChange {
        retained_rounds: Some(1_000),
        ..Default::default()
    };
    (admin.verify_ledger().await.unwrap().configure(change).await).unwrap();
    // Only store 2 has taken the new map, and it then fails.
    (other_disks.iter().zip(&old_disks)).for_each(|(disk, old)| disk.restore_snapshot(old));
    let faults = FaultInjector::new();
    let outage = faults.inject_always(Fault::FailBefore, |_| true);
    let volume = faults.wrap_volume(std::sync::Arc::new(deployment.get_disk(2)));
    let open_local = |address: &_| (*address == build_address(2)).then(|| volume.clone());
    let find_retention = async |lost_ids: &[StoreId]| {
        let admin = deployment.connect();
        let inspection = admin.inspect_replicas().await.unwrap();
        let map = (admin.find_later_map(&inspection, &[], lost_ids, &open_local)).await?;
        Ok::<_, AdminError>(map.map(|map| map.task.retained_rounds))
    };
    assert_eq!(find_retention(&[]).await.unwrap(), None);

    lose_replicas(&deployment);
    deployment.ledger.restore_snapshot(&snapshot);
    let result = find_retention(&[StoreId(1)]).await;
    assert!(
        matches!(result, Err(AdminError::StoreUnasked { id: StoreId(2), .. })),
        "{result:?}"
    );
    assert_eq!(find_retention(&[StoreId(2)]).await.unwrap(), None);
    outage.release().await;
    assert_eq!(find_retention(&[]).await.unwrap(), Some(1_000));
}

/// Replica 0 misses a change of the map, and is the only one that keeps its disk.
async fn start_with_stale_survivor() -> Deployment {
    let deployment = Deployment::start().await;
    let (snapshot, replicas) = (
        deployment.ledger.create_snapshot(),
        &deployment.enclave.replicas,
    );
    replicas[0].stop();
    let (admin, change) = (
        deployment.connect(),
        ConfigurationChange {
            retained_rounds: Some(1_000),
            ..Default::default()
        },
    );
    (admin.verify_ledger().await.unwrap().configure(change).await).unwrap();
    replicas[1..].iter().for_each(|replica| replica.stop());
    replicas[1..].iter().for_each(|replica| replica.wipe());
    replicas[0].restart();
    deployment.ledger.restore_snapshot(&snapshot);
    deployment
}

#[tokio::test(start_paused = true)]
async fn a_stale_replica_hides_no_later_map_from_a_recovery() {
    let deployment = start_with_stale_survivor().await;
    assert_eq!(deployment.recover().await.task.retained_rounds, 1_000);
}

#[tokio::test(start_paused = true)]
async fn a_stale_replica_excuses_no_store_that_may_have_a_later_state() {
    let (deployment, faults) = (start_with_stale_survivor().await, FaultInjector::new());
    let _outage = faults.inject_always(Fault::FailBefore, |_| true);
    let volume = faults.wrap_volume(std::sync::Arc::new(deployment.get_disk(2)));
    let open_local = |address: &_| (*address == build_address(2)).then(|| volume.clone());
    let admin = deployment.connect();
    let inspection = admin.inspect_replicas().await.unwrap();
    let read_states =
        |lost_ids| admin.read_stored_states(&inspection, &[], lost_ids, &open_local, None);
    let result = read_states(&[]).await;
    assert!(
        matches!(result, Err(AdminError::StoreUnasked { id: StoreId(2), .. })),
        "{result:?}"
    );
    read_states(&[StoreId(2)]).await.unwrap();
}

async fn add_measurement(deployment: &Deployment) -> Trust {
    let (admin, owner_keys) = (deployment.connect(), &deployment.enclave.fixture.owner_keys);
    let ledger = admin.verify_ledger().await.unwrap();
    let signing = ledger.sign_roster_change([&owner_keys[1], &owner_keys[2]], |roster| {
        roster.measurements.push(Digest([7; 32]))
    });
    let request = signing.await.unwrap().unwrap();
    deployment.enclave.permit_link(&request);
    ledger.begin_roster_change(&request).await.unwrap();
    admin.complete_link().await.unwrap()
}

/// Each case loses every state after the first outcome. Only a witness or the owners have the later chain.
#[tokio::test(start_paused = true)]
async fn a_recovery_from_an_old_state_keeps_every_known_roster_change_and_policy() {
    for (changes_roster, recovers, is_witnessed) in [
        (false, false, false),
        (false, false, true),
        (true, false, false),
        (true, false, true),
        (false, true, false),
        (true, true, true),
    ] {
        let deployment = Deployment::start().await;
        let [first, second, _] = &deployment.enclave.fixture.owner_keys;
        record_outcome(&deployment).await;
        let snapshot = deployment.ledger.create_snapshot();
        record_outcome(&deployment).await;
        if recovers {
            deployment.recover().await;
        }
        if changes_roster {
            add_measurement(&deployment).await;
        }
        let admin = deployment.connect();
        let ledger = admin.verify_ledger().await.unwrap();
        let revocation = ledger.change_policy([first, second], |policy| {
            policy.revoked_certificates.push([9; 20])
        });
        let seen = revocation.await.unwrap();

        lose_replicas(&deployment);
        deployment.ledger.restore_snapshot(&snapshot);
        let mut records = OwnerRecords {
            chain: seen.task.to_chain(),
            ..Default::default()
        };
        if is_witnessed {
            let witness = Witness {
                epochs: std::mem::take(&mut records.chain),
                ..Witness::default()
            };
            let halt = Transaction::new().put(keys::ROLLBACK, witness.to_bytes());
            let _unconditional = deployment.ledger.commit(halt).await.unwrap();
        }
        let admin = deployment.connect();
        let inspection = admin.inspect_replicas().await.unwrap();
        let signing = admin.sign_recovery([first, second], &records, &inspection, &[]);
        let request = signing.await.unwrap();
        deployment.enclave.permit_link(&request);
        admin.begin_recovery(&request, None).await.unwrap();
        let recovered = admin.complete_link().await.unwrap();

        let case = (changes_roster, recovers, is_witnessed);
        let revoked = recovered.policy().map(|one| &one.revoked_certificates[..]);
        assert_eq!(revoked, Some(&[[9; 20]][..]), "{case:?}");
        assert_eq!(recovered.task.roster(), seen.task.roster(), "{case:?}");
        let followed = seen.advance_to(&recovered.task.to_chain());
        assert_eq!(followed.as_ref(), Ok(&recovered), "{case:?}");
        record_outcome(&deployment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_after_the_loss_of_the_ledger_and_every_replica_extends_the_chain_of_the_backup()
{
    let (mut deployment, directory) = (Deployment::start().await, tempfile::tempdir().unwrap());
    deployment.recover().await;
    let saved = add_measurement(&deployment).await.task;
    let admin = deployment.connect();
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
    let plan_recovery = async |request| {
        let records = OwnerRecords {
            request,
            ..Default::default()
        };
        let signing = admin.sign_recovery([first, second], &records, &inspection, &[]);
        let proposal = signing.await.unwrap().to_proposal();
        (Some(proposal.previous_digest), proposal.recovery_count)
    };
    assert_eq!(plan_recovery(None).await, (link_digest, 2));
    assert_eq!(plan_recovery(Some(fork_request)).await, (link_digest, 3));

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
    // Its replicas never sign the first genesis, so each copy repeats that.
    let unsigned = Deployment::new();
    lose_replicas(&unsigned);
    (unsigned
        .connect()
        .format(&build_plan(), ClusterId([1; 16]))
        .await)
        .unwrap();
    for (deployment, is_genesis) in [(Deployment::start().await, false), (unsigned, true)] {
        let (snapshot, mut cluster_ids) = (deployment.ledger.create_snapshot(), Vec::new());
        for _ in 0..2 {
            deployment.ledger.restore_snapshot(&snapshot);
            let request = deployment.permit_recovery().await;
            let kind = request.to_proposal().kind;
            assert_eq!(matches!(kind, LinkKind::Genesis(_)), is_genesis);
            let map = deployment.connect().begin_recovery(&request, None).await;
            cluster_ids.push(map.unwrap().cluster_id);
        }
        assert_ne!(cluster_ids[0], cluster_ids[1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_with_a_foreign_key_too_many_absent_replicas_or_a_used_count_is_refused() {
    let deployment = Deployment::start().await;
    let (admin, fixture) = (deployment.connect(), &deployment.enclave.fixture);
    let inspection = admin.inspect_replicas().await.unwrap();
    let [first, second, _] = &fixture.owner_keys;
    let result = admin
        .sign_recovery(
            [first, &fixture.trainer_key],
            &OwnerRecords::default(),
            &inspection,
            &[],
        )
        .await;
    assert!(
        matches!(result, Err(AdminError::UnknownOwnerKey(_))),
        "{result:?}"
    );
    for absent_indexes in [&[0, 1][..], &[4]] {
        let result = admin
            .sign_recovery(
                [first, second],
                &OwnerRecords::default(),
                &inspection,
                absent_indexes,
            )
            .await;
        assert!(
            matches!(result, Err(AdminError::InvalidAbsentIndexes { .. })),
            "{result:?}"
        );
    }
    let superseded = deployment.permit_recovery().await;
    deployment.recover().await;
    let result = admin.begin_recovery(&superseded, None).await;
    assert!(
        matches!(result, Err(AdminError::OutdatedRequest)),
        "{result:?}"
    );
}

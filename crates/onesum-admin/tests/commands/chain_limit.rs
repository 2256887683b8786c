//! A chain that is filled with roster changes and then recoveries, in a deployment with the most tasks.

use onesum_admin::{AdminError, OwnerRecords};
use onesum_protocol::api::MAX_CHAIN_BYTES;
use onesum_protocol::{Digest, Document, MAX_TASK_COUNT, MAX_TASK_NAME_LENGTH, Witness};
use onesum_quorum::testing::create_task;
use onesum_state::ledger::keys;
use onesum_storage::{Ledger, Transaction};

use crate::harness::*;
use crate::recovery::record_outcome;

async fn replace_measurement(deployment: &Deployment, byte: u8) -> Result<(), AdminError> {
    let (admin, owner_keys) = (deployment.connect(), &deployment.enclave.fixture.owner_keys);
    let ledger = admin.verify_ledger().await?;
    let room = ledger.require_chain_room().await;
    let signing = ledger.sign_roster_change([&owner_keys[1], &owner_keys[2]], |roster| {
        roster.measurements.truncate(1);
        roster
            .measurements
            .extend((1..16).map(|index| Digest::hash_bytes(&[byte, index])));
    });
    let request = signing.await;
    assert_eq!(room.is_ok(), request.is_ok());
    let request = request?.unwrap();
    deployment.enclave.permit_link(&request);
    ledger.begin_roster_change(&request).await?;
    admin.complete_link().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_full_chain_refuses_a_roster_change_and_leaves_room_for_rounds_policies_and_recoveries() {
    let deployment = Deployment::start().await;
    let (fixture, quorum) = (&deployment.enclave.fixture, deployment.enclave.connect());
    for index in 1..MAX_TASK_COUNT {
        create_task(
            &quorum,
            fixture,
            &format!("{index:x<MAX_TASK_NAME_LENGTH$}"),
            |_| (),
        )
        .await;
    }
    let mut link_count = 0;
    let error = loop {
        match replace_measurement(&deployment, link_count).await {
            Ok(()) => link_count += 1,
            Err(error) => break error,
        }
    };
    assert!(matches!(error, AdminError::ChainFull { .. }), "{error}");
    assert!(link_count > 100, "{link_count}");

    record_outcome(&deployment).await;
    let admin = deployment.connect();
    let owner_keys = [&fixture.owner_keys[0], &fixture.owner_keys[1]];
    let ledger = admin.verify_ledger().await.unwrap();
    let revocation = ledger.change_policy(owner_keys, |policy| {
        policy.revoked_certificates = Vec::from_iter((0..1_600u32).map(|index| {
            std::array::from_fn(|offset| index.to_be_bytes().get(offset).copied().unwrap_or(0))
        }));
    });
    revocation.await.unwrap();

    let mut recovery_count = 0;
    let error = loop {
        let admin = deployment.connect();
        let epochs = admin.read_trust().await.unwrap().task.to_chain();
        assert!(epochs.to_bytes().len() <= MAX_CHAIN_BYTES);
        // The evidence of a halt has the whole chain.
        let witness = Witness {
            epochs,
            ..Witness::default()
        };
        let halt = Transaction::new().put(keys::ROLLBACK, witness.to_bytes());
        let _unconditional = deployment.ledger.commit(halt).await.unwrap();
        let (inspection, records) = (
            admin.inspect_replicas().await.unwrap(),
            OwnerRecords::default(),
        );
        if let Err(error) = admin
            .sign_recovery(owner_keys, &records, &inspection, &[])
            .await
        {
            break error;
        }
        deployment.recover().await;
        recovery_count += 1;
    };
    assert!(matches!(error, AdminError::ChainFull { .. }), "{error}");
    assert!(recovery_count >= 10, "{recovery_count}");
}

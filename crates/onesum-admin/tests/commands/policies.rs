//! The policies that the owners sign leave room for revocations.

use onesum_admin::AdminError;
use onesum_protocol::{Delegate, MAX_TASK_COUNT, Policy, RoundNumber, SigningKey};
use onesum_quorum::testing::create_task;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn revocations_fit_beside_the_most_delegates_and_many_retired_receipt_keys() {
    let deployment = Deployment::start().await;
    let (fixture, quorum) = (&deployment.enclave.fixture, deployment.enclave.connect());
    for index in 1..MAX_TASK_COUNT {
        create_task(&quorum, fixture, &format!("task-{index}"), |_| ()).await;
    }
    let admin = deployment.connect();
    let owner_keys = [&fixture.owner_keys[0], &fixture.owner_keys[1]];
    let ledger = admin.verify_ledger().await.unwrap();
    let positions = ledger.list_task_positions().await.unwrap();
    let keys = Vec::from_iter((0..10).map(|byte| SigningKey::from_seed(&[byte; 32]).public_key()));
    let retire_keys = |policy: &mut Policy| {
        for &key in &keys {
            policy.add_receipt_key(key);
            policy.retire_receipt_keys(key, &positions);
        }
    };
    ledger.change_policy(owner_keys, retire_keys).await.unwrap();

    let set_delegates = |delegate_count| {
        let delegates = vec![Delegate::without_limits(keys[0]); delegate_count];
        ledger.change_policy(owner_keys, |policy| policy.delegates = delegates)
    };
    set_delegates(273).await.unwrap();
    let error = set_delegates(274).await.unwrap_err();
    assert!(matches!(error, AdminError::TooManyDelegates), "{error}");

    let revoke = |policy: &mut Policy| policy.revoked_certificates = vec![[7; 20]; 450];
    let trust = ledger.change_policy(owner_keys, revoke).await.unwrap();
    assert_eq!(trust.list_receipt_keys(RoundNumber(1))[1..], keys);
    assert_eq!(trust.list_receipt_keys(RoundNumber(2)), keys[9..]);

    let revoke = |policy: &mut Policy| policy.revoked_certificates = vec![[7; 20]; 900];
    let error = ledger.change_policy(owner_keys, revoke).await.unwrap_err();
    assert!(error.to_string().contains("the limit is 32768"), "{error}");
    assert_eq!(admin.read_trust().await.unwrap().policy(), trust.policy());
}

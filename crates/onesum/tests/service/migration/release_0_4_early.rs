//! Deployments of the earlier builds of 0.4.0.

use super::release_0_3::{
    assert_commands_are_refused, stage_enclave_binary, start_on_adopted_ledger,
};
use super::*;
use crate::harness::CONFIG_ARGUMENT;

/// Returns the sum of the 1,000 regular updates of `round`, and of `extra_count` copies of `extra`.
pub fn compute_sum(round: i64, extra: Sum, extra_count: i64) -> Sum {
    let regular = [
        1_000 * round,
        -499_500,
        1_000 * i32::MAX as i64 - 499_500,
        1_000 * i32::MIN as i64,
    ];
    std::array::from_fn(|index| regular[index] + extra_count * extra[index])
}

#[tokio::test(flavor = "multi_thread")]
async fn open_round_goes_on_and_an_old_backup_undoes_no_reinstatement() {
    let workspace = extract_deployment(&["v4/1004ca0-local"], "task");
    stage_enclave_binary(&workspace, "task");
    assert_commands_are_refused(&workspace, &[&format!("close 2 {CONFIG_ARGUMENT}")]);
    check_migration(workspace).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_of_the_second_build_migrates_alike() {
    let workspace = extract_deployment(&["v5/650c5a4-local"], "task");
    stage_enclave_binary(&workspace, "task");
    assert_commands_are_refused(&workspace, &[]);
    check_migration(workspace).await;
}

async fn check_migration(workspace: Workspace) {
    migrate_one_host(&workspace);
    assert_eq!(
        workspace.read_text("task/trust.toml"),
        workspace.read_text("device-trust.toml")
    );

    let service = start_on_adopted_ledger(workspace).await;
    let workspace = &service.workspace;
    (service.wait_for_attestation(workspace.read_trust().measurements[1])).await;
    workspace
        .expect_success("verify bundle --trust task/trust.toml --receipt receipts/1-0.receipt");
    service.run_operator_command("restore backup");
    assert_result(&service, 1, compute_sum(1, UNUSED_UPDATE, 2)).await;
    assert_revocation(&service, "");
    workspace.expect_failure(
        &format_submit_command(&service, "unused", "3-0"),
        1,
        "already saved in round 1",
    );
    workspace.expect_success(&format_submit_command(&service, "unused", "1-0"));
    service.run_operator_command("close 2");
    let first_update = [1, 0, i32::MAX.into(), i32::MIN.into()];
    assert_result(&service, 2, compute_sum(2, first_update, 1)).await;
    service.run_client_command("audit --from 1 --to 2");
    let output = service.run_operator_command("backup backup");
    assert!(output.contains("last round: 2\n"), "{output}");
}

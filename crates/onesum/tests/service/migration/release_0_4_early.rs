//! Deployments of the earlier builds of 0.4.0.

use super::release_0_3::{assert_commands_are_refused, start_on_adopted_ledger};
use super::*;
use crate::harness::{CONFIG_ARGUMENT, FLOOR};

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
async fn open_round_becomes_a_gap_and_an_old_backup_undoes_no_reinstatement() {
    let workspace = extract_deployment(&["v4/1004ca0-local"], "task");
    save_device_trust(&workspace);
    assert_commands_are_refused(&workspace, &[&format!("close 2 {CONFIG_ARGUMENT}")]);
    check_migration(workspace).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_of_the_second_build_migrates_alike() {
    let workspace = extract_deployment(&["v5/650c5a4-local"], "task");
    save_device_trust(&workspace);
    assert_commands_are_refused(&workspace, &[]);
    check_migration(workspace).await;
}

async fn check_migration(workspace: Workspace) {
    expect_refusal(&workspace, "", 1, "round 2 has 1000 receipts");
    migrate_one_host(&workspace, Rounds::Abandoned);

    let service = start_on_adopted_ledger(workspace).await;
    let workspace = &service.workspace;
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
    assert_abandoned(&service, 2);
    let cohort = service.fill_round(GAP_END, FLOOR).await;
    run_device_command(
        &service,
        "submit updates/1-0.npy --device devices/unused.json --receipt new.receipt",
    );
    service.run_operator_command(&format!("close {GAP_END}"));
    run_device_command(
        &service,
        &format!("result {GAP_END} --wait --output result --receipt new.receipt"),
    );
    let first_update = [1, 0, i32::MAX.into(), i64::from(i32::MIN)];
    let expected: Sum = std::array::from_fn(|index| cohort.sum[index] + first_update[index]);
    assert_eq!(read_sum(workspace, "result"), expected);
    run_device_command(&service, &format!("audit --from 1 --to {GAP_END}"));
    let output = service.run_operator_command("backup backup");
    assert!(
        output.contains(&format!("last round: {GAP_END}\n")),
        "{output}"
    );
}

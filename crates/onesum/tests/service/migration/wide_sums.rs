//! Releases before 0.4.0 sized the slots of a task without a norm bound for honest values only.

use onesum_protocol::api::ErrorCode;
use rayon::prelude::*;

use super::*;
use crate::harness::{FLOOR, empty_directory};
use crate::phones::prepare_unchecked_phone;

#[tokio::test(flavor = "multi_thread")]
async fn round_of_only_hostile_members_does_not_wrap_a_migrated_task() {
    let workspace = extract_deployment(&["v3/73a71b8-local"], "task");
    // The fixture's five int32 values are too few. This shape had slots of 16 + 10 bits, and no stored data fits it.
    empty_directory(&workspace.resolve("task/storage"));
    for name in ENCLAVES {
        empty_directory(&workspace.resolve(format!("task/{name}/data")));
    }
    let mut trust: toml::Table = workspace.read_text("task/trust.toml").parse().unwrap();
    let task = trust["task"].as_table_mut().unwrap();
    task.retain(|key, _| !["norm_bound", "schema_digest"].contains(&key));
    for (key, value) in [
        ("dimension", 1_000),
        ("value_bits", 16),
        ("max_clients", 1_000),
    ] {
        task[key] = toml::Value::Integer(value);
    }
    workspace.write_file("task/trust.toml", trust.to_string());
    workspace.expect_success("migrate task --no-models");
    let service = start_service(workspace).await;
    let (client, mut cohort) = (
        service.build_client(),
        service.wait_for_round(GAP_END).await,
    );
    let (round, devices) = (cohort.round.clone(), service.enroll_devices(FLOOR + 1));
    let layout = round.task().layout();
    let prepare_phone = |device, factor: i32| {
        let mut update = vec![0; layout.dimension()];
        for (value, sign) in
            (update.iter_mut().step_by(layout.values_per_run())).zip([1, -1].iter().cycle())
        {
            *value = sign * factor * layout.run_bound() as i32;
        }
        prepare_unchecked_phone(&round, device, update)
    };
    let result = client
        .upload(&prepare_phone(&devices[FLOOR], 3).upload)
        .await;
    assert_eq!(result.unwrap_err().code(), Some(ErrorCode::InvalidUpload));

    let phones: Vec<_> = (devices[..FLOOR].par_iter())
        .map(|device| prepare_phone(device, 1))
        .collect();
    cohort.upload_all(&client, &phones).await;
    assert!(cohort.sum[0] > 1 << 26);
    service.publish_round(&cohort).await;
}

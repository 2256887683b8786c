//! What a schema's task requires of an update.

use onesum_crypto::{Layout, check_norm};
use onesum_protocol::Task;
use onesum_protocol::testing::Fixture;
use onesum_tensors::Schema;

/// Returns the schema that release 0.4.0 built from the same parameters.
pub fn convert_to_version_2(schema: &Schema) -> Schema {
    Schema::from_json(
        &schema
            .to_json()
            .replace(r#""version": 3"#, r#""version": 2"#),
    )
    .unwrap()
}

pub fn build_task(schema: &Schema, max_clients: u32) -> Task {
    let fixture = Fixture::with_parameters(|task| {
        task.dimension = schema.dimension() as u32;
        task.value_bits = schema.task_value_bits();
        task.value_type = schema.value_type();
        task.norm_bound = schema.select_norm_bound(None).ok().flatten();
        task.max_clients = max_clients;
        task.schema_digest = Some(schema.digest());
    });
    fixture.trust.task
}

/// Lists each range of an update that has a bound of its own, with that bound.
pub fn list_runs(layout: &Layout) -> Vec<(std::ops::Range<usize>, u64)> {
    let (dimension, length) = match layout.has_joint_bound() {
        true => (layout.dimension(), layout.dimension()),
        false => (layout.dimension(), layout.values_per_run()),
    };
    let runs = (0..dimension)
        .step_by(length)
        .map(|start| (start..dimension.min(start + length), layout.run_bound()));
    let scalars = (
        dimension..dimension + layout.scalar_count(),
        layout.scalar_bound(),
    );
    runs.chain([scalars]).collect()
}

/// Whether a device submits `update` without scaling any value.
pub fn is_within_bounds(task: &Task, update: &[i32]) -> bool {
    let runs = list_runs(task.layout());
    onesum_protocol::check_update(task, update) == Ok(false)
        && runs
            .into_iter()
            .all(|(range, bound)| check_norm(&update[range], &[], bound) == Ok(false))
}

//! The layout rule agrees with `scripts/format3_layouts.py`, and meets the size targets.

use super::harness::*;
use crate::*;

pub fn parse_task(task: &serde_json::Value) -> TaskShape {
    let get_number = |name: &str| task[name].as_u64();
    let scalar_count = get_number("scalar_count").unwrap_or(0) as u32;
    let scalar_bound = get_number("scalar_bound").unwrap_or(0);
    let value_range = match (
        get_number("level").map(|level| level as u32),
        get_number("squared_radius"),
    ) {
        (Some(level), Some(squared_radius)) => ValueRange::NoisyFloats {
            level,
            squared_radius,
            scalar_count,
            scalar_bound,
        },
        (Some(level), None) => ValueRange::Floats {
            level,
            scalar_count,
            scalar_bound,
        },
        (None, _) => ValueRange::Integers {
            value_bits: get_number("value_bits").unwrap() as u32,
            norm_bound: get_number("norm_bound"),
        },
    };
    TaskShape {
        dimension: get_number("dimension").unwrap() as usize,
        max_clients: get_number("max_clients").unwrap() as u32,
        value_range,
    }
}

#[test]
fn layouts_match_the_test_vectors() {
    let vectors: Vec<serde_json::Value> = serde_json::from_str(include_str!(
        "../../../../test-vectors/format3-layouts.json"
    ))
    .unwrap();
    for vector in vectors {
        let options = LayoutOptions {
            degree: (Degree::ALL.into_iter())
                .find(|degree| vector["degree"] == degree.coefficient_count()),
            permits_carry_code: vector["permits_carry_code"] == true,
            row_length: None,
        };
        let layout = Layout::new(&parse_task(&vector["task"]), &options).unwrap();
        let upload_sizes = [4, 6].map(|seed_count| {
            RoundParameters::new(&layout, seed_count, &[0; 32], &[0; 32])
                .unwrap()
                .upload_size()
        });
        let actual = serde_json::json!([
            layout.list_parameters(),
            upload_sizes,
            layout.compute_max_result_size()
        ]);
        assert_eq!(
            actual,
            serde_json::json!([
                vector["parameters"],
                vector["upload_sizes"],
                vector["max_result_size"]
            ])
        );
    }
}

#[test]
fn default_layouts_meet_the_size_targets() {
    let create_floats = |value_range| TaskShape {
        dimension: 2_000_000,
        max_clients: 40_000,
        value_range,
    };
    for (task, target) in [
        (create_integer_task(2_000_000, 32, 40_000), 14_000_000),
        (create_float_task(2_000_000, 1, 274), 6_500_000),
        (
            create_floats(ValueRange::NoisyFloats {
                level: 2,
                squared_radius: 3201,
                scalar_count: 3,
                scalar_bound: 290,
            }),
            6_500_000,
        ),
        (create_integer_task(1000, 32, 40_000), 24_000),
        (create_integer_task(4000, 32, 40_000), 50_000),
        (create_integer_task(200_000, 32, 40_000), 1_500_000),
    ] {
        let layout = Layout::new(&task, &LayoutOptions::default()).unwrap();
        assert!(
            RoundParameters::new(&layout, 4, &[0; 32], &[0; 32])
                .unwrap()
                .upload_size()
                <= target,
            "{task:?}"
        );
    }
}

#[test]
fn invalid_tasks_options_and_seed_counts_are_refused() {
    let (task, options) = (create_integer_task(10, 32, 1000), LayoutOptions::default());
    for (task, expected) in [
        (
            TaskShape {
                dimension: 0,
                ..task
            },
            LayoutError::Dimension(0),
        ),
        (
            TaskShape {
                max_clients: 999,
                ..task
            },
            LayoutError::TooFewClients(999),
        ),
        (
            create_integer_task(10, 33, 1000),
            LayoutError::ValueBits(33),
        ),
        (
            TaskShape {
                value_range: ValueRange::Integers {
                    value_bits: 8,
                    norm_bound: Some(0),
                },
                ..task
            },
            LayoutError::NormBound,
        ),
        (
            TaskShape {
                value_range: ValueRange::Floats {
                    level: 0,
                    scalar_count: 0,
                    scalar_bound: 0,
                },
                ..task
            },
            LayoutError::Level(0),
        ),
        (
            create_float_task(10, 32_769, 1),
            LayoutError::Scalars {
                scalar_count: 32_769,
                scalar_bound: 1,
            },
        ),
        (
            create_float_task(10, 1, u64::MAX),
            LayoutError::Scalars {
                scalar_count: 1,
                scalar_bound: u64::MAX,
            },
        ),
    ] {
        assert_eq!(Layout::new(&task, &options), Err(expected));
    }
    assert_eq!(
        Layout::new(
            &task,
            &LayoutOptions {
                row_length: Some(48),
                ..options
            }
        ),
        Err(LayoutError::RowLength(48))
    );
    let layout = Layout::new(&task, &options).unwrap();
    for seed_count in [0, 3, 5, 8] {
        assert_eq!(
            RoundParameters::new(&layout, seed_count, &[0; 32], &[0; 32]),
            Err(LayoutError::SeedCount(seed_count))
        );
    }
}

/// Known issue: In a task that an earlier release created with a `norm_bound` of 2^39 or more, that
/// bound limits only honest devices.
/// Remedy: Lower it with `onesum task reshape`.
#[test]
#[should_panic(expected = "known issue: the proof does not enforce this norm_bound")]
fn a_norm_bound_of_2_to_the_39_is_proved() {
    let task = TaskShape {
        dimension: 2_000_000,
        max_clients: 40_000,
        value_range: ValueRange::Integers {
            value_bits: 32,
            norm_bound: Some(1 << 39),
        },
    };
    let layout = Layout::new(&task, &LayoutOptions::default()).unwrap();
    assert!(
        layout.has_joint_bound(),
        "known issue: the proof does not enforce this norm_bound"
    );
}

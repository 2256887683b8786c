//! The layout rule agrees with `scripts/format3_layouts.py`, and meets the size targets.

use super::harness::*;
use crate::*;

#[test]
fn layouts_match_the_test_vectors() {
    let vectors: Vec<serde_json::Value> = serde_json::from_str(include_str!(
        "../../../../../test-vectors/format3-layouts.json"
    ))
    .unwrap();
    for vector in vectors {
        let get_number = |name: &str| vector["task"][name].as_u64();
        let level = get_number("level").map(|level| level as u32);
        let value_range = match (level, get_number("squared_radius")) {
            (Some(level), Some(squared_radius)) => ValueRange::NoisyFloats {
                level,
                squared_radius,
            },
            (Some(level), None) => ValueRange::Floats { level },
            (None, _) => ValueRange::Integers {
                value_bits: get_number("value_bits").unwrap() as u32,
                norm_bound: get_number("norm_bound"),
            },
        };
        let task = TaskShape {
            dimension: get_number("dimension").unwrap() as usize,
            max_clients: get_number("max_clients").unwrap() as u32,
            value_range,
        };
        let degree = if vector["degree"] == 16_384 {
            Degree::N16384
        } else {
            Degree::N32768
        };
        let layout = create_layout(&task, degree, vector["permits_carry_code"] == true, None);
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
        (create_floats(ValueRange::Floats { level: 2 }), 6_500_000),
        (
            create_floats(ValueRange::NoisyFloats {
                level: 2,
                squared_radius: 3201,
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
            crate::shape::LayoutError::Dimension(0).into(),
        ),
        (
            TaskShape {
                max_clients: 999,
                ..task
            },
            crate::shape::LayoutError::TooFewClients(999).into(),
        ),
        (
            create_integer_task(10, 33, 1000),
            crate::shape::LayoutError::ValueBits(33).into(),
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
                value_range: ValueRange::Floats { level: 0 },
                ..task
            },
            LayoutError::Level(0),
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

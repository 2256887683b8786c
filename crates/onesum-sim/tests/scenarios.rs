//! The shipped scenario files, and what the parser refuses.

use std::fs;
use std::path::Path;

use onesum_sim::Scenario;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

fn parse_error(text: &str) -> String {
    Scenario::from_toml(text).unwrap_err().to_string()
}

#[test]
fn every_shipped_scenario_loads() {
    let paths: Vec<_> = fs::read_dir(SCENARIO_DIRECTORY)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(paths.len() >= 5);
    for path in paths {
        Scenario::load(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    }
}

#[test]
fn the_full_size_scenario_has_its_stated_size() {
    let scenario = Scenario::load(&Path::new(SCENARIO_DIRECTORY).join("full-size.toml")).unwrap();
    assert_eq!((scenario.round_count, scenario.phone_count), (2, 40_000));
    let cluster = scenario.cluster;
    assert_eq!(
        (cluster.dimension, cluster.round_seconds, cluster.tls),
        (Some(2_000_000), Some(180), true)
    );
    assert!((scenario.dropouts.sum_shares() - 0.3).abs() < 1e-9);
    assert!((scenario.faulty.sum_shares() - 0.01).abs() < 1e-9);
}

#[test]
fn an_unknown_key_is_refused_by_name_and_line() {
    for table in [
        "",
        "[cluster]",
        "[deployment]",
        "[tasks]",
        "[arrivals]",
        "[links]",
        "[dropouts]",
        "[retries]",
        "[misbehaving]",
        "[faulty]",
        "[downloads]",
        "[generator]",
        "[faults]",
    ] {
        let error = parse_error(&format!("phone_count = 1\n{table}\nspeed = 1\n"));
        assert!(
            error.contains("line 3") && error.contains("unknown field `speed`"),
            "{error}"
        );
    }
}

#[test]
fn a_value_out_of_range_is_refused_by_name() {
    for (text, expected) in [
        ("round_count = 0", "round_count is 0; expected 1 to"),
        (
            "dropouts.silent_share = 30",
            "dropouts.silent_share is 30; expected 0 to 1",
        ),
        (
            "faults.corrupted_replica = 4",
            "faults.corrupted_replica is 4; expected 0 to 3",
        ),
        ("links.sigma = nan", "links.sigma is NaN"),
        (
            "links.median_uplink_mbit_s = 0",
            "links.median_uplink_mbit_s is 0",
        ),
        (
            "dropouts.silent_share = 0.6\nretries.heavy_share = 0.5",
            "[misbehaving] and [faulty] is 1.1",
        ),
    ] {
        let error = parse_error(&format!("phone_count = 1\n{text}"));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn an_override_changes_only_its_key() {
    let mut scenario = Scenario::from_toml("phone_count = 1\ncluster.tls = true").unwrap();
    scenario.apply_override("cluster.dimension=7").unwrap();
    scenario.apply_override("phone_count=9").unwrap();
    let expected = Scenario::from_toml("phone_count = 9\ncluster = { tls = true, dimension = 7 }");
    assert_eq!(scenario, expected.unwrap());
    let error = scenario
        .apply_override("cluster.size=7")
        .unwrap_err()
        .to_string();
    assert!(error.contains("unknown field `size`"), "{error}");
}

#[test]
fn paths_are_relative_to_a_file_with_a_byte_order_mark_and_crlf() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("scenario.toml");
    fs::write(
        &path,
        "\u{feff}phone_count = 1\r\n[deployment]\r\ntrust = 'a/trust.toml'\r\ndirectory = '/b'\r\n",
    )
    .unwrap();
    let deployment = Scenario::load(&path).unwrap().deployment;
    assert_eq!(
        deployment.trust,
        Some(directory.path().join("a/trust.toml"))
    );
    assert_eq!(deployment.directory, Some("/b".into()));
}

#[test]
fn the_released_name_of_reuse_segments_still_loads() {
    let scenario = Scenario::from_toml("phone_count = 1\ngenerator.reuse_commitments = true");
    assert!(scenario.unwrap().generator.reuse_segments);
}

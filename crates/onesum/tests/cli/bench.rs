//! `onesum bench`.

use crate::support::Workspace;

#[test]
fn json_report_has_every_component_and_the_aggregators_rooflines() {
    let output = Workspace::new().expect_success("bench --dimension 1000 --members 1000 --json");
    let report: serde_json::Value = serde_json::from_str(&output).unwrap();
    let measurements = report["measurements"].as_array().unwrap();
    for component in ["client", "verifier", "aggregator", "enclave"] {
        let has_timing = measurements.iter().any(|measurement| {
            measurement["name"].as_str().unwrap().starts_with(component)
                && measurement["median_ms"].is_f64()
                && measurement["baseline"]["median_ms"].is_f64() == (component == "aggregator")
        });
        assert!(has_timing, "{component} in {output}");
    }
}

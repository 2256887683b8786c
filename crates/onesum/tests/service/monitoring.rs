//! The metrics, the alert rules and the status page of a live cluster.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use onesum_cluster::{Backend, InitOptions};
use onesum_protocol::{AbortReason, ModelDigest};
use onesum_testing::{check_reference_page, format_table_row};
use onesum_testing::{wait_until, wait_until_async};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, build_options};

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");

/// Finds the names of onesum's metrics in `text`. A histogram's series count as the histogram.
fn list_metric_names(text: &str) -> BTreeSet<&str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
        .filter(|word| word.starts_with("onesum_"))
        .map(|name| {
            let mut suffixes = ["_bucket", "_sum", "_count"].into_iter();
            suffixes
                .find_map(|suffix| name.strip_suffix(suffix))
                .unwrap_or(name)
        })
        .collect()
}

/// Formats a table of onesum's metrics in the Prometheus text `metrics`.
fn describe_metrics(metrics: &str) -> String {
    let list_comments = |prefix| {
        let comments = metrics
            .lines()
            .filter_map(|line| line.strip_prefix(prefix)?.split_once(' '));
        std::collections::BTreeMap::from_iter(
            comments.filter(|(name, _)| name.starts_with("onesum_")),
        )
    };
    let types = list_comments("# TYPE ");
    let rows = (list_comments("# HELP ").into_iter()).map(|(name, help)| {
        let sample = metrics.lines().find_map(|line| {
            line.strip_prefix(name)?
                .trim_start_matches("_bucket")
                .strip_prefix('{')
        });
        let label = sample
            .and_then(|labels| labels.split_once('='))
            .map(|(label, _)| label)
            .filter(|&label| label != "le");
        let kind = types[name].to_owned()
            + &label
                .map(|label| format!(", by `{label}`"))
                .unwrap_or_default();
        format_table_row(&[&format!("`{name}`"), &kind, help])
    });
    "| Metric | Type | Meaning |\n|---|---|---|\n".to_owned() + &String::from_iter(rows)
}

#[tokio::test(flavor = "multi_thread")]
async fn alert_rules_and_the_manual_name_the_metrics_that_are_served() {
    let mut service = Service::start(InitOptions {
        has_enrolment_server: true,
        ..build_options(Backend::Cluster)
    })
    .await;
    service.run_operator_command("close 1");
    service.expect_abort(1, AbortReason::TooFewMembers).await;
    service.kill_nodes(&["enclave-3", "store-1", "etcd-2"]);
    let mut metrics = String::new();
    for sample in [
        "onesum_last_outcome_aborted 1",
        r#"onesum_replica_up{replica="0"} 1"#,
        r#"onesum_replica_up{replica="3"} 0"#,
        r#"onesum_store_up{store="1"} 0"#,
        r#"onesum_ledger_member_up{member="2"} 0"#,
        r#"onesum_ledger_member_up{member="0"} 1"#,
        r#"onesum_replica_member{replica="0"} 1"#,
        r#"onesum_error_replies_total{code="overloaded"} 0"#,
        "process_start_time_seconds ",
        "onesum_ready 1",
    ] {
        wait_until_async(sample, async || {
            metrics = service.fetch_text("/metrics").await;
            metrics.contains(&format!("\n{sample}"))
        })
        .await;
    }
    for name in [
        r#"onesum_replica_call_seconds_count{replica="2"}"#,
        r#"onesum_store_call_seconds_count{store="2"}"#,
        "onesum_ledger_call_seconds_count",
    ] {
        let value = metrics.lines().find_map(|line| line.strip_prefix(name));
        assert_ne!(value.unwrap(), " 0", "{name}");
    }
    assert!(
        service
            .run_client_command("status")
            .contains("etcd-2: unavailable")
    );
    let request = (onesum_transport::build_client(None).unwrap())
        .get(service.get_enrolment_url().join("/metrics").unwrap());
    metrics += &request.send().await.unwrap().text().await.unwrap();
    let served_names = list_metric_names(&metrics);
    check_reference_page("metrics.md", &describe_metrics(&metrics));
    let alert_names = list_metric_names(ALERT_RULES);
    assert!(
        !alert_names.is_empty() && alert_names.is_subset(&served_names),
        "{alert_names:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_closed_rounds_without_an_outcome() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.kill_nodes(&AGGREGATORS);
    service.run_operator_command("close 1");
    service.run_operator_command("close 2");
    service.kill_nodes(&ENCLAVES[2..]);
    service.cluster.start(AGGREGATORS[0]).unwrap();
    let expected = "round 2     closed, no outcome yet\nround 1     closed, no outcome yet\n";
    wait_until("the status lists both rounds", || {
        service
            .run_client_command("status --retry-seconds 120")
            .contains(expected)
    });
}

/// Lays the page out for a screen `width` pixels wide, which it must fit, and saves a screenshot
/// under `target/tmp`.
fn check_layout(browser: &mut Browser, width: u32, color_scheme: &str) {
    let screen = json!({"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false});
    browser.call_method("Emulation.setDeviceMetricsOverride", screen);
    let media = json!({"features": [{"name": "prefers-color-scheme", "value": color_scheme}]});
    browser.call_method("Emulation.setEmulatedMedia", media);
    wait_until("the plot has the new width", || {
        let expression = "Math.abs(axes.getBBox().width + 50 - plot.clientWidth) < 1";
        browser.evaluate_script(expression) == true
    });
    let overflow = browser.evaluate_script("document.documentElement.scrollWidth > innerWidth");
    assert_eq!(overflow, false, "at {width} pixels");
    let parameters = json!({"captureBeyondViewport": true});
    let screenshot = browser.call_method("Page.captureScreenshot", parameters);
    let image = BASE64_STANDARD.decode(screenshot["data"].as_str().unwrap());
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("status-{width}.png"));
    fs::write(path, image.unwrap()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium; `make test-monitoring` runs it"]
async fn status_page_follows_a_live_cluster() {
    let mut service = Service::create(build_options(Backend::Cluster));
    let markup = "<b>aggregator</b>";
    service.edit_aggregator_config(AGGREGATORS[0], |config| config.name = markup.into());
    service.start_nodes().await;
    let mut browser = Browser::open(
        service.get_url().as_str(),
        &service.workspace.resolve("browser"),
    );
    browser.wait_for_text("#readiness", "Taking uploads");
    browser.wait_for_text("#node", markup);
    browser.wait_for_text("#quorum", "4 of 4");
    browser.wait_for_text("#outcomes", "No round has ended");

    service
        .publish_round(&service.fill_round(1, FLOOR).await)
        .await;
    service.run_operator_command("close 2");
    service.fill_round(3, 600).await;
    service.kill_nodes(&[ENCLAVES[3], "store-1"]);
    browser.wait_for_text(
        "#outcomes",
        "2\taborted: too few members\t0\n1\tpublished\t1,000",
    );
    browser.wait_for_text("#round", "Round 3");
    browser.wait_for_text("#members", "600");
    browser.wait_for_text("#model", "none");
    browser.wait_for_text("#quorum.good", "3 of 4");
    browser.wait_for_text("#replicas", " MB");
    browser.wait_for_text("#map", "cluster map version 1");
    browser.wait_for_text("#stores tr:nth-child(2) .bad", "unavailable");
    let plot_height =
        browser.evaluate_script("document.querySelector('#history').getBBox().height");
    assert!(plot_height.as_f64() > Some(0.0), "{plot_height}");
    check_layout(&mut browser, 360, "dark");
    check_layout(&mut browser, 1100, "light");
    assert_eq!(browser.errors, [] as [Value; 0]);

    service.kill_nodes(&[ENCLAVES[2]]);
    browser.wait_for_text("#quorum.bad", "2 of 4");
    service.kill_nodes(&[AGGREGATORS[0]]);
    browser.wait_for_text("#readiness.bad", "not responding");
    service.start_nodes().await;
    browser.wait_for_text("#readiness.good", "Taking uploads");
    browser.wait_for_text("main:not(.stale) #quorum", "4 of 4");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium; `make test-monitoring` runs it"]
async fn status_page_shows_the_wait_for_a_model_and_then_the_model() {
    let service = Service::start(InitOptions {
        has_models: Some(true),
        ..build_options(Backend::Local)
    })
    .await;
    let profile_directory = service.workspace.resolve("browser");
    let mut browser = Browser::open(service.get_url().as_str(), &profile_directory);
    browser.wait_for_text("#model", "awaited");
    browser.wait_for_text("#remaining", "paused");

    service.workspace.write_file("model.bin", "weights");
    service.run_client_command(
        "set-model model.bin --round 1 --trainer-key task/authority/trainer.key",
    );
    let digest = ModelDigest::hash_model(b"weights").to_string();
    browser.wait_for_text("#model", &digest[..12]);

    service.create_task("de", "--dimension 77").await;
    browser.wait_for_text("#tasks tr:nth-child(2)", "de\tactive\t1\t0");
    browser.evaluate_script("document.querySelectorAll('#tasks a')[1].click()");
    browser.wait_for_text("#node", "task de");
    browser.wait_for_text("#dimension", "77");
    check_layout(&mut browser, 360, "light");
}

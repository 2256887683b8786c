//! The zones of a new deployment: its storage plan, and the losses that `onesum init` says it survives.

use onesum_admin::StoragePlan;
use onesum_cluster::read_toml;

use crate::support::Workspace;

const SERVER: &str = r#""aggregator", "store", "etcd""#;
const REPLICA: &str = r#""enclave""#;
const STORE: &str = r#""store""#;

/// Creates a deployment with one host per pair of roles and zone, and returns its lines about losses.
fn describe_losses(workspace: &Workspace, hosts: &[(&str, char)]) -> Vec<String> {
    let tables = hosts.iter().zip(1..).map(|((roles, zone), number)| {
        let zone = if *zone == '-' { String::new() } else { format!("zone = \"{zone}\"\n") };
        format!("[[host]]\nname = \"h{number}\"\naddress = \"192.0.2.{number}\"\nroles = [{roles}]\n{zone}")
    });
    workspace.write_file("hosts.toml", String::from_iter(tables));
    let output = workspace.initialize("--hosts hosts.toml");
    Vec::from_iter(
        output
            .lines()
            .filter_map(|line| Some(line.strip_prefix("The loss of ")?.to_owned())),
    )
}

fn build_hosts(server_zones: &str, replica_zones: &str) -> Vec<(&'static str, char)> {
    let servers = server_zones.chars().map(|zone| (SERVER, zone));
    servers
        .chain(replica_zones.chars().map(|zone| (REPLICA, zone)))
        .collect()
}

#[test]
fn init_counts_every_role_in_the_losses_that_a_layout_survives() {
    let any_host = "any one host loses no receipt, and intake continues.";
    let other_host = "any other host loses no receipt, and intake continues.";
    let other_zone = "any other zone loses no receipt, and intake continues.";
    let cases: [(&str, &str, &[&str]); 8] = [
        ("---", "----", &[any_host]),
        (
            "abc",
            "abcd",
            &[
                any_host,
                "any one zone loses no receipt, and intake continues.",
            ],
        ),
        (
            "abc",
            "aabc",
            &[
                any_host,
                "zone a can lose receipts: it has 2 of 4 replicas.",
                other_zone,
            ],
        ),
        (
            "abc",
            "dddc",
            &[
                any_host,
                "zone d can lose receipts: it has 3 of 4 replicas.",
                other_zone,
            ],
        ),
        (
            "abc",
            "aabbcc",
            &[
                any_host,
                "any one zone loses no receipt, and intake continues.",
            ],
        ),
        (
            "abc",
            "aaabbc",
            &[
                any_host,
                "zone a can lose receipts: it has 3 of 6 replicas.",
                other_zone,
            ],
        ),
        // A checkpoint needs two zones, so the only store of zone b is needed.
        (
            "aab",
            "cdef",
            &[
                "host h3 loses no receipt, but pauses intake: it has 1 of 3 stores.",
                other_host,
                "zone a can lose receipts: it has 2 of 3 etcd members.",
                "zone b loses no receipt, but pauses intake: it has 1 of 3 stores.",
                other_zone,
            ],
        ),
        (
            "-",
            "----",
            &[
                "host h1 can lose receipts: it has 1 of 1 stores, 1 of 1 etcd members.",
                other_host,
            ],
        ),
    ];
    for (server_zones, replica_zones, expected) in cases {
        let hosts = build_hosts(server_zones, replica_zones);
        assert_eq!(
            describe_losses(&Workspace::new(), &hosts),
            expected,
            "{hosts:?}"
        );
    }

    let mut hosts = build_hosts("---", "----");
    hosts[1..3].fill((r#""store", "etcd""#, '-'));
    let expected = [
        "host h1 loses no receipt, but pauses intake: it has 1 of 1 aggregators.",
        other_host,
    ];
    assert_eq!(describe_losses(&Workspace::new(), &hosts), expected);
}

#[test]
fn archive_is_spread_over_the_zones_whatever_the_order_of_the_hosts() {
    let workspace = Workspace::new();
    let mut hosts = vec![(STORE, 'a'); 4];
    hosts.extend(build_hosts("abc", "abcd"));
    hosts.extend([(STORE, 'b'), (STORE, 'c')]);
    let losses = describe_losses(&workspace, &hosts);
    assert_eq!(
        losses[1],
        "any one zone loses no receipt, and intake continues."
    );

    let directory = "task/hosts/h6/aggregator-1";
    let plan: StoragePlan =
        read_toml(&workspace.resolve(directory).join(StoragePlan::FILE_NAME)).unwrap();
    let archive = plan.stores.iter().filter(|store| store.is_archive);
    assert_eq!(
        String::from_iter(archive.map(|store| store.zone.to_string())),
        "aabcb"
    );
    let config = workspace.read_text(&format!("{directory}/config.toml"));
    assert!(config.contains("zone = \"b\"\n"), "{config}");
}

#[test]
fn one_host_survives_only_the_death_of_a_process() {
    let output = Workspace::new().initialize("--backend cluster");
    assert!(
        output.contains("The loss of the one host loses every receipt"),
        "{output}"
    );
}

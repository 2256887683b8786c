//! What a confined node can reach, and when a node refuses to run.
//!
//! These tests change the working directory, so they have a process of their own.

#[allow(dead_code, reason = "the command-line tests use the rest")]
mod support;

use std::fs::{self, Permissions};
use std::net::ToSocketAddrs;
use std::os::unix::fs::{PermissionsExt, fchown, symlink};
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::path::Path;
use std::sync::Mutex;
use std::time::UNIX_EPOCH;
use std::{env, io, thread};

use onesum_aggregator::AggregatorConfig;
use onesum_cluster::{AccessPolicy, Confinement, Role, confine_node, read_toml};
use rustix::fs::{IFlags, Mode, OFlags, XattrFlags, fremovexattr, fsetxattr, ioctl_setflags};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use support::{Workspace, get_program};

const CONFINED_ROLES: [Role; 4] = [Role::Aggregator, Role::Store, Role::Etcd, Role::Enrolment];

#[test]
fn each_role_reaches_only_its_own_files() {
    let workspace = Workspace::with_deployment("--backend cluster");
    fs::create_dir(workspace.resolve("task/enclave-0/data")).unwrap();
    workspace.write_file("task/enclave-0/data/state.sealed", "");
    for role in CONFINED_ROLES {
        run_in_node_directory(&workspace, role, || {
            assert_eq!(confine_thread(role), Confinement::Enforced);
            for path in [
                "../enclave-0/data/state.sealed",
                "../enclave-0/platform.key",
                "../enclave-0/server.key",
                "../authority/enrolment.key",
                "../authority/owner-0.key",
                "../authority/owner-1.key",
                "../authority/owner-2.key",
                "../authority/trainer.key",
                "../authority/url.key",
                "../authority/tls-authority.key",
                "../aggregator-1/client.key",
            ] {
                assert_denied(fs::read(path), path);
            }
            for path in [
                "../trust.toml",
                "config.toml",
                "../enclave-0/onesum-enclave",
                "../nodes.toml",
            ] {
                assert_denied(fs::write(path, ""), path);
            }
            let public = Permissions::from_mode(0o755);
            assert_denied(fs::set_permissions("../enclave-0", public), "chmod");
            assert!(fs::hard_link("../enclave-0/platform.key", "data/link").is_err());
            fs::read(get_readable_path(role)).unwrap();
            fs::write("data/file", "").unwrap();
        });
    }
}

#[test]
fn no_role_changes_metadata_through_a_readable_file() {
    let workspace = Workspace::with_deployment("--backend cluster");
    for role in CONFINED_ROLES {
        run_in_node_directory(&workspace, role, || {
            assert_eq!(confine_thread(role), Confinement::Enforced);
            let file = fs::File::open(get_readable_path(role)).unwrap();
            assert_denied(
                file.set_permissions(Permissions::from_mode(0o666)),
                "fchmod",
            );
            assert_denied(fchown(&file, None, None), "fchown");
            assert_denied(file.set_modified(UNIX_EPOCH), "utimensat");
            for (result, name) in [
                (
                    fsetxattr(&file, "user.test", b"", XattrFlags::empty()),
                    "fsetxattr",
                ),
                (fremovexattr(&file, "user.test"), "fremovexattr"),
                (ioctl_setflags(&file, IFlags::NODUMP), "FS_IOC_SETFLAGS"),
            ] {
                assert_denied(result.map_err(Into::into), name);
            }
        });
    }
}

#[test]
fn aggregator_can_replace_a_store_directory() {
    let workspace = Workspace::with_deployment("");
    fs::create_dir_all(workspace.resolve("task/storage/blobs-0")).unwrap();
    run_in_node_directory(&workspace, Role::Aggregator, || {
        assert_eq!(confine_thread(Role::Aggregator), Confinement::Enforced);
        fs::remove_dir_all("../storage/blobs-0").unwrap();
        fs::create_dir("../storage/blobs-0").unwrap();
        fs::write("../storage/blobs-0/blob", "").unwrap();
    });
}

#[test]
fn aggregator_reaches_only_the_store_directories_of_its_config() {
    let workspace = Workspace::with_deployment("");
    let [linked, listed, other] = ["linked", "listed", "other"].map(|name| workspace.resolve(name));
    for directory in [&linked, &listed, &other] {
        fs::create_dir(directory).unwrap();
    }
    symlink(&linked, workspace.resolve("task/storage/blobs-3")).unwrap();
    run_in_node_directory(&workspace, Role::Aggregator, || {
        let mut config: AggregatorConfig = read_toml(Path::new("config.toml")).unwrap();
        config.store_directories.push(listed.clone());
        let confinement = confine_node(&AccessPolicy::for_aggregator(&config));
        assert_eq!(confinement.unwrap(), Confinement::Enforced);
        fs::write("../storage/blobs-3/blob", "").unwrap();
        fs::write(listed.join("blob"), "").unwrap();
        assert_denied(fs::write(other.join("blob"), ""), "another directory");
    });
}

#[test]
fn no_role_reaches_a_unix_socket() {
    let workspace = Workspace::with_deployment("--backend cluster");
    let path = workspace.resolve("service.socket");
    let _listener = UnixListener::bind(&path).unwrap();
    for role in CONFINED_ROLES {
        run_in_node_directory(&workspace, role, || {
            UnixStream::connect(&path).unwrap();
            assert_eq!(confine_thread(role), Confinement::Enforced);
            assert_denied(UnixStream::connect(&path), "connect");
            assert_denied(UnixDatagram::pair(), "a datagram pair");
        });
    }
}

/// Only a rule on the directory covers a `hosts` file that a rename has replaced.
#[test]
fn etc_is_readable_only_to_an_aggregator_that_resolves_names() {
    let workspace = Workspace::with_deployment("");
    run_in_node_directory(&workspace, Role::Aggregator, || {
        assert_eq!(confine_thread(Role::Aggregator), Confinement::Enforced);
        assert_denied(fs::File::open("/etc/group"), "/etc/group");
    });
    run_in_node_directory(&workspace, Role::Aggregator, || {
        let mut config: AggregatorConfig = read_toml(Path::new("config.toml")).unwrap();
        config.enclave_urls[0].set_host(Some("localhost")).unwrap();
        let confinement = confine_node(&AccessPolicy::for_aggregator(&config));
        assert_eq!(confinement.unwrap(), Confinement::Enforced);
        fs::File::open("/etc/group").unwrap();
        assert_ne!("localhost:0".to_socket_addrs().unwrap().len(), 0);
    });
    let path = "task/aggregator-0/storage-plan.toml";
    let plan = workspace
        .read_text(path)
        .replace("blobs-0", "https://localhost:7407");
    workspace.write_file(path, plan);
    run_in_node_directory(&workspace, Role::Aggregator, || {
        assert_eq!(confine_thread(Role::Aggregator), Confinement::Enforced);
        fs::File::open("/etc/group").unwrap();
    });
}

#[test]
fn files_cannot_be_truncated_where_landlock_does_not_prevent_it() {
    let workspace = Workspace::with_deployment("");
    delete_secrets(&workspace);
    run_in_node_directory(&workspace, Role::Aggregator, || {
        simulate_kernel_without_landlock();
        assert_eq!(confine_thread(Role::Aggregator), Confinement::Unsupported);
        for mode in [OFlags::RDONLY, OFlags::ACCMODE] {
            let result = rustix::fs::open("../trust.toml", mode | OFlags::TRUNC, Mode::empty());
            assert_denied(result.map_err(Into::into), "O_TRUNC");
        }
    });
}

#[test]
fn every_thread_of_a_running_node_is_confined() {
    let workspace = Workspace::with_deployment("--backend cluster --aggregators 1");
    let mut supervisor = workspace.start_supervisor("task");
    let mut processes = supervisor.wait_until_ready();
    processes.retain(|process| CONFINED_ROLES.contains(&process.role));
    assert_eq!(processes.len(), 8);
    // Confinement sets `no_new_privs`, so a thread without it would have started earlier.
    for process in processes {
        for thread in fs::read_dir(format!("/proc/{}/task", process.pid)).unwrap() {
            if let Ok(status) = fs::read_to_string(thread.unwrap().path().join("status")) {
                assert!(status.contains("NoNewPrivs:\t1"), "{}", process.name);
            }
        }
    }
}

#[test]
fn without_landlock_no_node_runs_beside_a_readable_secret() {
    let workspace = Workspace::with_deployment("--backend cluster --aggregators 1");
    workspace.write_file(
        "hosts.toml",
        include_str!("../../../deploy/hosts.toml")
            .replace("192.0.2.", "127.0.1.")
            .replacen(r#""etcd"]"#, r#""etcd", "enrolment"]"#, 1),
    );
    let base_port = workspace.get_base_port();
    workspace.expect_success(&format!(
        "init separate --hosts hosts.toml --base-port {base_port}"
    ));
    run_in_node_directory(&workspace, Role::Aggregator, || {
        simulate_kernel_without_landlock();
        for host_directory in ["task", "separate/hosts/host-a"] {
            for role in CONFINED_ROLES {
                let file_name = if role == Role::Etcd {
                    "etcd.yaml"
                } else {
                    "config.toml"
                };
                let command = format!("{role} --config {host_directory}/{role}-0/{file_name}");
                workspace.expect_failure(
                    &command,
                    1,
                    "platform.key, and the kernel has no Landlock",
                );
            }
        }
        let mut command = workspace.build_command("up task");
        command.env("ONESUM_ALLOW_UNCONFINED", "true");
        workspace
            .spawn_supervisor("task", command)
            .wait_until_ready();
        assert!(
            workspace
                .read_text("task/logs/store-0.log")
                .contains("not confined")
        );
    });
}

#[test]
fn node_whose_directory_contains_a_secret_does_not_run() {
    let workspace = Workspace::with_deployment("--backend cluster");
    for role in [Role::Aggregator, Role::Store] {
        let path = format!("task/{role}-0/config.toml");
        workspace.write_file(
            &path,
            workspace.read_text(&path).replace("\"data\"", "\"..\""),
        );
        let command = format!("{role} --config {path} --allow-unconfined");
        workspace.expect_failure(&command, 1, "platform.key despite its confinement");
    }
}

#[test]
fn node_that_can_read_only_an_owner_or_trainer_key_does_not_run() {
    let workspace = Workspace::with_deployment("--backend cluster");
    delete_secrets(&workspace);
    fs::create_dir(workspace.resolve("task/authority")).unwrap();
    let config_path = "task/store-0/config.toml";
    let config = workspace
        .read_text(config_path)
        .replace("\"data\"", "\"..\"");
    workspace.write_file(config_path, config);
    for name in ["trainer.key", "owner-0.key", "owner-1.key", "owner-2.key"] {
        let key_path = format!("task/authority/{name}");
        workspace.write_file(&key_path, "");
        let expected_message = format!("{name} despite its confinement");
        workspace.expect_failure(
            &format!("store --config {config_path}"),
            1,
            &expected_message,
        );
        fs::remove_file(workspace.resolve(key_path)).unwrap();
    }
}

/// Runs `action` on a thread of its own, in the directory of the role's first node.
fn run_in_node_directory(workspace: &Workspace, role: Role, action: impl FnOnce() + Send) {
    static WORKING_DIRECTORY: Mutex<()> = Mutex::new(());
    let result = {
        let _lock = WORKING_DIRECTORY.lock().unwrap();
        let original = env::current_dir().unwrap();
        env::set_current_dir(workspace.resolve(format!("task/{role}-0"))).unwrap();
        let result = thread::scope(|scope| scope.spawn(action).join());
        env::set_current_dir(original).unwrap();
        result
    };
    assert!(result.is_ok(), "failed as {role}");
}

fn get_readable_path(role: Role) -> &'static str {
    match role {
        Role::Enrolment => "secrets/issuer.key",
        _ => "tls-authority.pem",
    }
}

fn confine_thread(role: Role) -> Confinement {
    let path = Path::new("config.toml");
    let policy = match role {
        Role::Aggregator => AccessPolicy::for_aggregator(&read_toml(path).unwrap()),
        Role::Store => AccessPolicy::for_store(&read_toml(path).unwrap()),
        Role::Etcd => AccessPolicy::for_etcd(Path::new(get_program())),
        Role::Enrolment => AccessPolicy::for_enrolment_server(&read_toml(path).unwrap()),
        Role::Enclave => unreachable!("a replica has its own sandbox"),
    };
    confine_node(&policy).unwrap()
}

/// Applies to the calling thread and the processes that it starts.
fn simulate_kernel_without_landlock() {
    let filter = SeccompFilter::new(
        [(libc::SYS_landlock_create_ruleset, Vec::new())].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::ENOSYS as u32),
        env::consts::ARCH.try_into().unwrap(),
    );
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

/// Leaves what a host without a replica has.
fn delete_secrets(workspace: &Workspace) {
    for name in [
        "authority",
        "enclave-0",
        "enclave-1",
        "enclave-2",
        "enclave-3",
    ] {
        fs::remove_dir_all(workspace.resolve("task").join(name)).unwrap();
    }
}

#[track_caller]
fn assert_denied<T>(result: io::Result<T>, operation: &str) {
    let kind = result.err().map(|error| error.kind());
    assert_eq!(kind, Some(io::ErrorKind::PermissionDenied), "{operation}");
}

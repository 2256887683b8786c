//! A running launcher keeps no secret that could reach swap. The test searches its whole process.

mod common;

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use common::{Cluster, derive_root_secret, read_platform_secret};
use onesum_enclave::Secret;
use procfs::process::{MMPermissions, Process};

#[tokio::test]
async fn launcher_keeps_no_copy_of_the_platform_secret_or_its_keys() {
    // It cannot be opened once the launcher has made the process non-dumpable.
    let memory = File::open("/proc/self/mem").unwrap();
    let mut cluster = Cluster::install(1_000);
    let platform_secret = read_platform_secret(&cluster.configs[0]);
    let root_secret = derive_root_secret(&cluster.configs[0]);
    let secrets = [
        (
            "platform key",
            platform_secret.derive_secret("onesum v1 platform key", &[]),
        ),
        (
            "voting key",
            root_secret.derive_secret("onesum v1 voting key", &[]),
        ),
        ("platform secret", platform_secret),
        ("root secret", root_secret),
    ];
    let own_copies = find_copies(&memory, &secrets);
    assert!(own_copies.len() >= secrets.len());

    cluster.start_replicas().await;
    cluster.complete_link(&cluster.sign_genesis()).await;
    assert_eq!(
        &find_copies(&memory, &secrets) - &own_copies,
        BTreeSet::new()
    );
}

/// Returns the name and address of each copy of `secrets` in writable memory.
fn find_copies<'a>(memory: &File, secrets: &[(&'a str, Secret)]) -> BTreeSet<(&'a str, u64)> {
    // Larger than any mapping of this process, so that it is a mapping of its own.
    const BUFFER_BYTES: usize = 256 << 20;
    let mappings = Process::myself().unwrap().maps().unwrap();
    let mut buffer = vec![0; BUFFER_BYTES];
    let mut copies = BTreeSet::new();
    for mapping in mappings
        .iter()
        .filter(|mapping| mapping.perms.contains(MMPermissions::WRITE))
    {
        let (start, end) = mapping.address;
        let contents = &mut buffer[..(end - start) as usize];
        let length = memory.read_at(contents, start).unwrap_or(0);
        for (name, secret) in secrets {
            let matches = (start..)
                .zip(contents[..length].windows(32))
                .filter(|(_, window)| window == secret.as_bytes());
            copies.extend(matches.map(|(address, _)| (*name, address)));
        }
    }
    copies
}

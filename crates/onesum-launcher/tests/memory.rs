//! The enclave's memory under its heaviest load. This whole process adopts an ordinary user's limits.

mod common;

use common::Cluster;
use common::load::{Load, MAX_PEAK_BYTES};
use onesum_enclave::MIN_WORKER_COUNT;
use procfs::process::{MMapPath, MemoryMap, Process, VmFlags};
use rustix::process::{Resource, Rlimit, geteuid, setrlimit};
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

const WORKER_STACK_KIBIBYTES: u64 = 256;

const DEFAULT_MEMLOCK_LIMIT: Rlimit = Rlimit {
    current: Some(8 << 20),
    maximum: Some(8 << 20),
};

/// Capabilities belong to a thread, so the runtime has only this one.
#[tokio::test]
async fn full_size_load_fits_the_cap_and_keys_stay_locked_under_the_default_limit() {
    let mut cluster = Cluster::start_with(6, |parameters| {
        (parameters.dimension, parameters.max_clients) = (2_000_000, 40_000);
    })
    .await;
    let load = Load::prepare(&cluster).await;
    run_load(&cluster, &load).await;

    setrlimit(Resource::Memlock, DEFAULT_MEMLOCK_LIMIT).expect("`ulimit -l` is at least 8192");
    if geteuid().is_root() {
        remove_capability_from_bounding_set(CapabilitySet::IPC_LOCK).unwrap();
    }
    cluster.restart_with_swap(0).await;
    run_load(&cluster, &load).await;
    // Only a privileged process can list the mappings of one that is not dumpable.
    let Ok(mappings) = Process::new(cluster.read_process_id(0)).unwrap().smaps() else {
        return;
    };
    let is_locked = |mapping: &&MemoryMap| mapping.extension.vm_flags.contains(VmFlags::LO);
    let stacks_and_heap = (mappings.iter())
        .filter(|mapping| matches!(mapping.pathname, MMapPath::Heap | MMapPath::Stack));
    let (locked, unlocked): (Vec<_>, Vec<_>) = stacks_and_heap.partition(is_locked);
    assert!(locked.len() >= 2 && unlocked.is_empty(), "{unlocked:?}");
    let worker_stacks = (mappings.iter().filter(is_locked)).filter(|mapping| {
        mapping.pathname == MMapPath::Anonymous
            && mapping.address.1 - mapping.address.0 >= 128 << 10
    });
    assert!(worker_stacks.count() >= MIN_WORKER_COUNT, "{mappings:?}");
}

async fn run_load(cluster: &Cluster, load: &Load) {
    load.release_first_round().await;
    load.run_everything(2).await;
    let status = cluster.read_process_status(0);
    println!("{} bytes of address space", status.vmpeak.unwrap() << 10);
    assert!(status.vmpeak.unwrap() << 10 <= MAX_PEAK_BYTES, "{status:?}");
    let stack_kibibytes = status.vmstk.unwrap() + MIN_WORKER_COUNT as u64 * WORKER_STACK_KIBIBYTES;
    assert!(status.vmlck.unwrap() >= stack_kibibytes, "{status:?}");
}

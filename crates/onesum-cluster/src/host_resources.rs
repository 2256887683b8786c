//! Each aggregator's share of its host's memory and disk.

use std::fs;
use std::path::Path;

use crate::{ClusterError, Role, manifest};

const MIB: u64 = 1 << 20;

/// Also the default for a separate host, which `init` cannot measure.
pub(crate) const MAX_DEFAULT_SPILL_BYTES: u64 = 32 << 30;

/// Divides the physical memory, or this process's cgroup limit if that is lower, among the
/// aggregators of `host_directory`. A directory without a manifest has one.
pub fn measure_memory_share(host_directory: &Path) -> Result<u64, ClusterError> {
    let aggregator_count = match manifest::read_manifest(host_directory) {
        Err(ClusterError::NoManifest(_)) => 1,
        nodes => nodes?
            .iter()
            .filter(|node| node.role == Role::Aggregator)
            .count(),
    };
    Ok(divide_host_memory(aggregator_count))
}

/// Like [`measure_memory_share`], for `aggregator_count` aggregators.
pub(crate) fn divide_host_memory(aggregator_count: usize) -> u64 {
    let system = rustix::system::sysinfo();
    let physical_bytes = u128::from(system.totalram) * u128::from(system.mem_unit);
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let memory_bytes = read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships)
        .min(physical_bytes.try_into().unwrap_or(u64::MAX));
    memory_bytes / aggregator_count.max(1) as u64
}

/// Divides half of the free space of the disk that will hold `directory`.
pub(crate) fn measure_spill_share(directory: &Path, aggregator_count: usize) -> u64 {
    let free_bytes = Path::new(".")
        .join(directory)
        .ancestors()
        .find_map(|ancestor| rustix::fs::statvfs(ancestor).ok())
        .map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
    (free_bytes / 2 / aggregator_count as u64 / MIB * MIB).min(MAX_DEFAULT_SPILL_BYTES)
}

/// Returns the lowest memory limit of the cgroups in `memberships` and of their ancestors.
fn read_cgroup_limit(mount_directory: &Path, memberships: &str) -> u64 {
    let read_limit = |line: &str| {
        let (controllers, cgroup) = line.split_once(':')?.1.split_once(":/")?;
        let file_names: &[_] = match controllers {
            // Above `memory.high` the kernel throttles a process, instead of killing it.
            "" => &["memory.max", "memory.high"],
            "memory" => &["memory.limit_in_bytes"],
            _ => return None,
        };
        let hierarchy = mount_directory.join(controllers);
        (Path::new(cgroup).ancestors())
            .flat_map(|ancestor| file_names.iter().map(|name| ancestor.join(name)))
            .filter_map(|path| fs::read_to_string(hierarchy.join(path)).ok())
            .filter_map(|text| text.trim().parse::<u64>().ok())
            .min()
    };
    memberships
        .lines()
        .filter_map(read_limit)
        .min()
        .unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_a_cgroup_and_its_ancestors_applies() {
        let mount = tempfile::tempdir().unwrap();
        for (name, limit) in [
            ("slice/memory.max", "3000\n"),
            ("slice/unlimited/memory.max", "max\n"),
            ("slice/limited/memory.max", "2000\n"),
            ("slice/throttled/memory.max", "2000\n"),
            ("slice/throttled/memory.high", "1500\n"),
            ("memory/memory.limit_in_bytes", "1000\n"),
        ] {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        for (memberships, expected_limit) in [
            ("0::/slice/unlimited\n", 3_000),
            ("0::/slice/limited\n", 2_000),
            ("0::/slice/throttled\n", 1_500),
            // A version 1 container has its own cgroup mounted as the root.
            ("4:memory:/docker/1f\n1:cpu:/\n0::/\n", 1_000),
            ("0::/\n", u64::MAX),
        ] {
            assert_eq!(read_cgroup_limit(mount.path(), memberships), expected_limit);
        }
    }
}

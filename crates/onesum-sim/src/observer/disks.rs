//! Searches a cluster's files for the phones' plain updates.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use aho_corasick::AhoCorasick;
use onesum_protocol::{RoundNumber, Task};

use crate::Scenario;
use crate::faults::list_files;
use crate::history::DiskScan;
use crate::plan::PhonePlan;
use crate::update::{MIN_SEGMENT_COUNT, UpdateSource};

/// The leading values of its first segment that identify an update.
const VALUE_COUNT: usize = 4;
/// With narrower values, unrelated bytes would match by chance.
const MIN_VALUE_BITS: u32 = 16;

/// Searches `paths` for a part of each phone's update in `rounds`: as 32-bit, 48-bit or 64-bit
/// integers. Searches nothing if updates are too short.
pub(crate) fn scan_files(
    paths: &[PathBuf],
    scenario: &Scenario,
    task: &Task,
    rounds: &[RoundNumber],
) -> DiskScan {
    let mut scan = DiskScan::default();
    let source = UpdateSource::new(task, scenario.seed);
    if source.layout.dimension() < VALUE_COUNT * MIN_SEGMENT_COUNT
        || source.compute_value_bits() < MIN_VALUE_BITS
    {
        return scan;
    }
    let matcher = AhoCorasick::new(build_patterns(scenario, source, rounds))
        .expect("the patterns are few and short");
    // Nodes delete files all the time.
    for (path, file) in paths
        .iter()
        .filter_map(|path| Some((path, File::open(path).ok()?)))
    {
        scan.byte_count += file.metadata().map_or(0, |metadata| metadata.len());
        if matches!(matcher.stream_find_iter(file).next(), Some(Ok(_))) {
            scan.exposing_paths.push(path.clone());
        }
    }
    scan
}

/// Lists the files under `directory`, and the nameless files that the processes `pids` hold open.
pub(crate) fn list_cluster_files(directory: &Path, pids: &[u32]) -> Vec<PathBuf> {
    let descriptors = (pids.iter())
        .filter_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok())
        .flatten()
        .filter_map(|entry| Some(entry.ok()?.path()));
    let is_nameless = |path: &PathBuf| {
        let target = fs::read_link(path).unwrap_or_default();
        target.starts_with(directory) && target.to_string_lossy().ends_with(" (deleted)")
    };
    let named_paths = list_files(directory)
        .into_iter()
        .map(|(path, _)| directory.join(path));
    named_paths.chain(descriptors.filter(is_nameless)).collect()
}

fn build_patterns(
    scenario: &Scenario,
    source: UpdateSource,
    rounds: &[RoundNumber],
) -> Vec<Vec<u8>> {
    let mut values = [0; VALUE_COUNT];
    let mut patterns = Vec::new();
    for &round in rounds {
        for phone_index in 0..scenario.phone_count {
            source.fill_start(
                PhonePlan::name_update(scenario, round, phone_index),
                &mut values,
            );
            patterns.extend([4, 6, 8].map(|width| {
                let encode = |&value| i64::from(value).to_le_bytes().into_iter().take(width);
                values.iter().flat_map(encode).collect()
            }));
        }
    }
    patterns
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn plain_updates_are_found_and_masked_ones_are_not() {
        let scenario = Scenario::from_toml("phone_count = 50").unwrap();
        let fixture = Fixture::new(100);
        let (task, round) = (&fixture.trust.task, RoundNumber(3));
        let update = crate::derive_update(&scenario, task, round, 17);
        let masked = fixture
            .prepare(&fixture.derive_round(round), 0, &update)
            .body;
        let plain: Vec<u8> = update
            .iter()
            .flat_map(|value| value.to_le_bytes())
            .collect();

        let temporary = tempfile::tempdir().unwrap();
        let directory = temporary.path().canonicalize().unwrap();
        fs::write(directory.join("masked"), &masked).unwrap();
        fs::write(directory.join("plain"), [&masked[..77], &plain].concat()).unwrap();
        fs::write(directory.join("nameless"), &plain).unwrap();
        let _nameless = File::open(directory.join("nameless")).unwrap();
        fs::remove_file(directory.join("nameless")).unwrap();

        let paths = list_cluster_files(&directory, &[std::process::id()]);
        let found = scan_files(&paths, &scenario, task, &[round]).exposing_paths;
        assert_eq!((paths.len(), found.len()), (3, 2));
        assert_eq!(found[0], directory.join("plain"));
    }
}

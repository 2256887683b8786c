//! Interrupts a migration after each of its writes.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{io, thread};

use onesum_cluster::{ClusterError, Deployment, MigrationError, MigrationOptions, MigrationWrite};
use onesum_storage::{StoreAddress, StoreId};

use super::*;

/// Migrates `directory`, of a release before 0.5.0, with the declared `stores` and with a crash after each write.
/// All runs must use the same map.
pub fn migrate_with_crashes(
    workspace: &Workspace,
    directory: &str,
    stores: &[(StoreId, StoreAddress)],
    rounds: Rounds,
) {
    let (directory, mut saved_maps) = (workspace.resolve(directory), BTreeSet::new());
    let writes = crash_after_each_write(&directory, stores, rounds, || {
        saved_maps.insert(fs::read(directory.join("authority/migrated-map.bin")).unwrap());
    });
    assert_eq!(saved_maps.len(), 1);
    assert!(
        writes.contains(&MigrationWrite::MapCopies) && writes.contains(&MigrationWrite::Ledger)
    );
}

/// Ends each run at the first write that no earlier run has made, and then calls `check_state`. The migration has
/// no cleanup after an error, so each run starts from what a crash leaves. Returns the writes.
pub fn crash_after_each_write(
    directory: &Path,
    stores: &[(StoreId, StoreAddress)],
    rounds: Rounds,
    mut check_state: impl FnMut() + Send,
) -> BTreeSet<MigrationWrite> {
    let mut writes = BTreeSet::new();
    let mut run_migration = || {
        let mut is_finished = false;
        wait_until("the migration has the deployment's locks", || {
            match run_until_new_write(directory, stores, rounds, &mut writes) {
                // The child of another test holds a lock's descriptor until its `exec`.
                Err(ClusterError::ConcurrentChange(_) | ClusterError::AlreadyRunning(_)) => {
                    return false;
                }
                Err(ClusterError::Migration(MigrationError::Report(_))) => {}
                Err(error) => panic!("after {writes:?}: {error}"),
                Ok(()) => is_finished = true,
            }
            true
        });
        check_state();
        is_finished
    };
    // The caller may be inside a runtime.
    thread::scope(|scope| drop(scope.spawn(|| while !run_migration() {})));
    writes
}

fn run_until_new_write(
    directory: &Path,
    stores: &[(StoreId, StoreAddress)],
    rounds: Rounds,
    writes: &mut BTreeSet<MigrationWrite>,
) -> Result<(), ClusterError> {
    let options = MigrationOptions {
        declared_stores: stores.iter().cloned().collect(),
        clock_observation_time: Duration::ZERO,
        abandons_unfinished_rounds: rounds == Rounds::Abandoned,
        ..MigrationOptions::default()
    };
    let observer = |write| match writes.insert(write) {
        true => Err(io::Error::other("the process crashes")),
        false => Ok(()),
    };
    let migration =
        Deployment::open(directory)?.migrate(get_program().as_ref(), &options, observer);
    let report = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(migration)?;
    assert_eq!(report.waiting_stores, BTreeMap::new());
    Ok(())
}

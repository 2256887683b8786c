//! The writes of a migration, which it reports one at a time.

use std::io;
use std::path::{Path, PathBuf};

use onesum_storage::{StoreAddress, StoreId};

use super::MigrationError;
use crate::ClusterError;
use crate::files::{self, Mode};

/// A write that a migration has made durable.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MigrationWrite {
    /// A file in the deployment's directory.
    File(PathBuf),
    /// The label of a store.
    Label(StoreId, StoreAddress),
    /// The copies of the cluster map on the stores.
    MapCopies,
    /// Every file that the replicas' separate hosts need. The migration now waits for those replicas.
    ReplicaUpdates,
    /// The link that adds this release's enclave binary to the roster.
    Roster,
    /// The ledger's map and version.
    Ledger,
}

pub(super) struct WriteReporter<'a> {
    pub observer: &'a mut dyn FnMut(MigrationWrite) -> io::Result<()>,
    pub file_count: usize,
}

impl WriteReporter<'_> {
    pub fn report_write(&mut self, write: MigrationWrite) -> Result<(), ClusterError> {
        self.file_count += usize::from(matches!(write, MigrationWrite::File(_)));
        Ok((self.observer)(write).map_err(MigrationError::Report)?)
    }

    pub fn replace_file(
        &mut self,
        path: &Path,
        contents: impl AsRef<[u8]>,
        mode: Mode,
    ) -> Result<(), ClusterError> {
        files::replace_files(&[path.to_owned()], contents.as_ref(), mode)?;
        self.report_write(MigrationWrite::File(path.to_owned()))
    }
}

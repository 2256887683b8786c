//! Checks the history files of a finished run.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::PathBuf;

use super::{CheckReport, Checker};
use crate::Shard;
use crate::history::{Event, read_history};

/// Why histories cannot be checked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum HistoryError {
    #[error("cannot read the history {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("the history {0} has no end record: its run was killed, or the file was cut off")]
    Truncated(PathBuf),
    #[error("the history {0} is of a different task or scenario than the first")]
    DifferentRun(PathBuf),
    #[error("the histories are of the shards [{0}]; expected each shard of one run once")]
    WrongShards(String),
}

/// Checks the histories of all shards of one run together.
pub fn check_history_files(paths: &[PathBuf]) -> Result<CheckReport, HistoryError> {
    let (mut run, mut shards) = (None, Vec::new());
    for path in paths {
        let explain = |cause| HistoryError::Read {
            path: path.clone(),
            cause,
        };
        let file = File::open(path).map_err(explain)?;
        let (header, events) = read_history(BufReader::new(file)).map_err(explain)?;
        let identity = (header.trust.task.id(), header.scenario.extract_workload());
        let (first_identity, checker) = run.get_or_insert_with(|| {
            (
                identity.clone(),
                Checker::new(header.trust.task, &header.scenario),
            )
        });
        if *first_identity != identity {
            return Err(HistoryError::DifferentRun(path.clone()));
        }
        let mut shard = None;
        for event in events {
            let event = event.map_err(explain)?;
            if let Event::End(end) = &event {
                shard = Some(end.shard);
            }
            checker.add_event(event);
        }
        checker.finish_shard();
        shards.push(shard.ok_or_else(|| HistoryError::Truncated(path.clone()))?);
    }
    shards.sort_unstable();
    match run {
        Some((_, checker)) if shards[0].list_siblings().eq(shards.iter().copied()) => {
            Ok(checker.finish())
        }
        _ => {
            let names: Vec<_> = shards.iter().map(Shard::to_string).collect();
            Err(HistoryError::WrongShards(names.join(", ")))
        }
    }
}

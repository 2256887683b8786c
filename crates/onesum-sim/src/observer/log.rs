//! Carries events from every task to the history file and the checker, on a thread of their own.

use std::fs::File;
use std::io::BufWriter;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};

use onesum_protocol::Trust;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::checker::{CheckReport, Checker};
use crate::history::{Event, HistoryWriter};
use crate::{Scenario, SimulationError};

/// The events that share one flush of the file.
const MAX_BATCH_SIZE: usize = 4_096;

/// The sending side of a history. Recording never waits, so that it cannot alter what it records.
#[derive(Clone)]
pub struct EventLog(mpsc::UnboundedSender<Event>);

/// The receiving side. It ends at [`Event::End`], or with the last [`EventLog`].
pub(crate) struct PendingCheck(JoinHandle<Result<CheckReport, SimulationError>>);

struct HistoryFile {
    path: PathBuf,
    writer: HistoryWriter<BufWriter<File>>,
}

impl EventLog {
    /// Returns a log with the receiver of its events.
    pub fn create_channel() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub(crate) fn start(
        trust: &Trust,
        scenario: &Scenario,
        history_path: Option<&Path>,
    ) -> Result<(Self, PendingCheck), SimulationError> {
        let create_file = |path: &Path| {
            let writer = File::create(path)
                .and_then(|file| HistoryWriter::new(BufWriter::new(file), trust, scenario.clone()))
                .map_err(|error| SimulationError::from_file(path, error))?;
            let path = path.to_owned();
            Ok::<_, SimulationError>(HistoryFile { path, writer })
        };
        let file = history_path.map(create_file).transpose()?;
        let checker = Checker::new(trust.task.clone(), scenario);
        let (log, receiver) = Self::create_channel();
        let task = spawn_blocking(move || consume_events(receiver, file, checker));
        Ok((log, PendingCheck(task)))
    }

    /// Appends `event`.
    pub fn record(&self, event: Event) {
        // A receiver that failed reports its error through `PendingCheck`.
        let _ = self.0.send(event);
    }

    /// Appends an [`Event::RecoveryFailure`].
    pub fn record_failure(&self, detail: impl ToString) {
        self.record(Event::RecoveryFailure(detail.to_string()));
    }
}

impl PendingCheck {
    pub async fn wait_for_report(self) -> Result<CheckReport, SimulationError> {
        (self.0.await).unwrap_or_else(|error| resume_unwind(error.into_panic()))
    }
}

fn consume_events(
    mut receiver: mpsc::UnboundedReceiver<Event>,
    mut file: Option<HistoryFile>,
    mut checker: Checker,
) -> Result<CheckReport, SimulationError> {
    let mut events = Vec::new();
    while receiver.blocking_recv_many(&mut events, MAX_BATCH_SIZE) > 0 {
        if let Some(HistoryFile { path, writer }) = &mut file {
            (writer.append_events(&events))
                .map_err(|error| SimulationError::from_file(path, error))?;
        }
        if events.iter().any(|event| matches!(event, Event::End(_))) {
            receiver.close();
        }
        events.drain(..).for_each(|event| checker.add_event(event));
    }
    Ok(checker.finish())
}

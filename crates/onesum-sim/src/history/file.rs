//! A history as JSON lines: a [`HistoryHeader`], then one [`Event`] per line.

use std::io::{self, BufRead, Write};

use onesum_protocol::{EpochChain, PublicKey, Task, Trust};
use serde::{Deserialize, Serialize};

use super::Event;
use super::events::base64_borsh;
use crate::Scenario;

/// The format version on the first line of a history file.
pub const HISTORY_VERSION: u32 = 1;

/// All that a checker needs beside the events. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryHeader {
    /// See [`HISTORY_VERSION`].
    pub version: u32,
    /// The task, with the replicas' voting keys. [`read_history`] advances it through `epochs`.
    pub task: Task,
    /// The epochs that had begun before the run.
    #[serde(default, with = "base64_borsh")]
    epochs: EpochChain,
    /// The keys that authorize `epochs`.
    #[serde(default)]
    owner_keys: Vec<PublicKey>,
    /// The scenario, whose seed gives every plain update.
    pub scenario: Scenario,
}

/// Writes a history.
pub struct HistoryWriter<W>(W);

impl<W: Write> HistoryWriter<W> {
    /// Writes the header.
    pub fn new(output: W, trust: &Trust, scenario: Scenario) -> io::Result<Self> {
        let mut writer = Self(output);
        writer.write_line(&HistoryHeader {
            version: HISTORY_VERSION,
            task: trust.task.clone(),
            epochs: trust.task.to_chain(),
            owner_keys: trust.owner_keys.clone(),
            scenario,
        })?;
        Ok(writer)
    }

    /// Writes and flushes `events`.
    pub fn append_events(&mut self, events: &[Event]) -> io::Result<()> {
        events.iter().try_for_each(|event| self.write_line(event))?;
        self.0.flush()
    }

    fn write_line(&mut self, value: &impl Serialize) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, value)?;
        writeln!(self.0)
    }
}

/// Reads and validates the header, and returns it with an iterator over the events.
pub fn read_history(
    input: impl BufRead,
) -> io::Result<(HistoryHeader, impl Iterator<Item = io::Result<Event>>)> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }

    let mut lines = input.lines();
    let first_line = lines.next().transpose()?.unwrap_or_default();
    let Versioned { version } = serde_json::from_str(&first_line)?;
    if version != HISTORY_VERSION {
        return Err(io::Error::other(format!(
            "it has format version {version}; expected {HISTORY_VERSION}"
        )));
    }
    let mut header: HistoryHeader = serde_json::from_str(&first_line)?;
    header.task =
        (header.epochs.verify_links(&header.task, &header.owner_keys)).map_err(io::Error::other)?;
    header.scenario.validate().map_err(io::Error::other)?;
    let events = lines.zip(2..).map(|(line, line_number): (_, u64)| {
        serde_json::from_str(&line?)
            .map_err(|error| io::Error::other(format!("line {line_number} is malformed: {error}")))
    });
    Ok((header, events))
}

//! A history as JSON lines: a [`HistoryHeader`], then one [`Event`] per line.

use std::io::{self, BufRead, Write};

use onesum_protocol::{EpochChain, Trust};
use serde::{Deserialize, Serialize};

use super::Event;
use super::events::base64_borsh;
use crate::Scenario;

/// The format version on the first line of a history file.
pub const HISTORY_VERSION: u32 = 2;

/// All that a checker needs beside the events. It holds no secret.
#[derive(Clone, Debug)]
pub struct HistoryHeader {
    /// The deployment, at the link under which the run began.
    pub trust: Trust,
    /// The scenario, whose seed gives every plain update.
    pub scenario: Scenario,
}

#[derive(Serialize, Deserialize)]
struct HeaderLine {
    version: u32,
    /// The text of the trust file.
    trust: String,
    #[serde(with = "base64_borsh")]
    epochs: EpochChain,
    scenario: Scenario,
}

/// Writes a history.
pub struct HistoryWriter<W>(W);

impl<W: Write> HistoryWriter<W> {
    /// Writes the header.
    pub fn new(output: W, trust: &Trust, scenario: Scenario) -> io::Result<Self> {
        let mut writer = Self(output);
        writer.write_line(&HeaderLine {
            version: HISTORY_VERSION,
            trust: trust.to_toml(),
            epochs: trust.task.to_chain(),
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
    let line: HeaderLine = serde_json::from_str(&first_line)?;
    let trust = Trust::from_toml(&line.trust).map_err(io::Error::other)?;
    let header = HistoryHeader {
        trust: trust.with_epochs(&line.epochs).map_err(io::Error::other)?,
        scenario: line.scenario,
    };
    header.scenario.validate().map_err(io::Error::other)?;
    let events = lines.zip(2..).map(|(line, line_number): (_, u64)| {
        serde_json::from_str(&line?)
            .map_err(|error| io::Error::other(format!("line {line_number} is malformed: {error}")))
    });
    Ok((header, events))
}

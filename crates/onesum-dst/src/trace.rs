//! Everything that happened in this process's simulation, in order.
//!
//! It is global because log events and panics arrive through global hooks. It is recorded the same
//! way whether or not it is printed, so that a replay cannot differ from the run.

use std::fmt::{self, Debug, Display};
use std::io;
use std::sync::LazyLock;

use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::field::Field;
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use crate::report::{Counters, SeedReport};

/// The most lines that a failed seed prints outside a replay. They are the last ones.
const MAX_OUTLINE_LINE_COUNT: usize = 120;

/// The module whose debug events the summary counts, to show that seeds reach its rare paths.
const COUNTED_TARGET: &str = "onesum_aggregator::commit";

static TRACE: LazyLock<Mutex<Trace>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Trace {
    start: Option<Instant>,
    lines: Vec<(Level, String)>,
    hasher: blake3::Hasher,
    counters: Counters,
    violations: Vec<String>,
    is_printed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Request,
    Event,
}

/// Sends the product's log events and every panic to the trace. A panic is a violation, also in a
/// task whose result nothing reads.
pub fn install_hooks() {
    let filter = Targets::new()
        .with_default(LevelFilter::INFO)
        .with_target(COUNTED_TARGET, LevelFilter::DEBUG);
    let lines = tracing_subscriber::fmt::layer()
        .without_time()
        .with_ansi(false)
        .with_target(false)
        .with_writer(|| LogWriter);
    tracing_subscriber::registry()
        .with(filter)
        .with(lines)
        .with(EventCounter)
        .init();
    std::panic::set_hook(Box::new(|panic| record_violation(panic)));
}

/// Records a fault, a change of round, or another step that the outline shows.
pub fn record_event(text: impl Display) {
    append_line(Level::Event, text);
}

/// Records one request.
pub fn record_request(text: impl Display) {
    append_line(Level::Request, text);
}

/// Fails the seed.
pub fn record_violation(text: impl Display) {
    TRACE.lock().violations.push(text.to_string());
}

/// Adds `count` to the summary's counter `name`.
pub fn add_count(name: impl Into<String>, count: u64) {
    *TRACE.lock().counters.entry(name.into()).or_default() += count;
}

/// Resets the counters, so that a group's common prefix is counted for only one of its seeds.
pub fn clear_counters() {
    TRACE.lock().counters.clear();
}

/// Prints every later line at once, so that a seed which never ends shows its trace too.
pub fn enable_printing() {
    TRACE.lock().is_printed = true;
}

/// Returns the report of the finished simulation, without its CPU time.
pub fn build_report(seed: u64) -> SeedReport {
    let trace = TRACE.lock();
    let outline: Vec<_> = (trace.lines.iter())
        .filter(|(level, _)| *level == Level::Event && !trace.violations.is_empty())
        .map(|(_, line)| line.as_str())
        .collect();
    SeedReport {
        seed,
        violations: trace.violations.clone(),
        counters: trace.counters.clone(),
        trace_digest: trace.hasher.finalize().to_string(),
        trace_outline: outline[outline.len().saturating_sub(MAX_OUTLINE_LINE_COUNT)..].concat(),
        ..SeedReport::default()
    }
}

fn append_line(level: Level, text: impl Display) {
    let (text, now) = (text.to_string(), Instant::now());
    let mut trace = TRACE.lock();
    let elapsed = now - *trace.start.get_or_insert(now);
    let indent = if level == Level::Request { "    " } else { "" };
    let (seconds, milliseconds) = (elapsed.as_secs(), elapsed.subsec_millis());
    let line = format!("{seconds:>4}.{milliseconds:03} {indent}{text}\n");
    trace.hasher.update(line.as_bytes());
    if trace.is_printed {
        print!("{line}");
    }
    trace.lines.push((level, line));
}

/// Counts debug events by their message.
struct EventCounter;

impl<S: Subscriber> Layer<S> for EventCounter {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() == LevelFilter::DEBUG {
            event.record(&mut |field: &Field, value: &dyn Debug| {
                if field.name() == "message" {
                    add_count(format!("commits: {value:?}"), 1);
                }
            });
        }
    }
}

/// Receives each formatted log event in one write.
struct LogWriter;

impl io::Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        record_event(String::from_utf8_lossy(bytes).trim());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the enum variant with which the `Debug` text of `value` starts, or else `Ok`. The fields
/// can be large, and are not formatted.
pub fn format_variant_name(value: &impl Debug) -> String {
    struct FirstFragment(String);

    impl fmt::Write for FirstFragment {
        fn write_str(&mut self, fragment: &str) -> fmt::Result {
            if fragment.starts_with(char::is_uppercase) {
                fragment.clone_into(&mut self.0);
            }
            Err(fmt::Error)
        }
    }

    let mut output = FirstFragment("Ok".into());
    let _stopped_early = fmt::write(&mut output, format_args!("{value:?}"));
    output.0
}

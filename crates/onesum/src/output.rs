//! What commands show their user: results on standard output, progress and errors on standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use onesum_transport::format_error_chain;

use crate::logging::LogFormat;

/// Prints a line. A closed pipe is not an error: the command's work and exit code still count.
///
/// SIGPIPE stays ignored, as the Rust runtime leaves it, because sockets raise it too.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Formats the command that starts the nodes in `host_directory`, as a shell must be given it.
pub fn format_up_command(host_directory: &Path) -> anyhow::Result<String> {
    Ok(shlex::try_join([
        "onesum",
        "up",
        &host_directory.to_string_lossy(),
    ])?)
}

/// Creates a progress bar for `length` steps, drawn only if standard error is a terminal.
pub fn create_progress_bar(message: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} ({eta})")
        .expect("the template is valid");
    ProgressBar::new(length)
        .with_style(style)
        .with_message(message)
}

/// Reports the error that ends the process, with its causes.
pub fn report_error(error: &anyhow::Error, format: LogFormat) {
    let message = format_error_chain(error.as_ref());
    match format {
        // If standard error is closed, only the exit code can report the failure.
        LogFormat::Text => drop(writeln!(io::stderr(), "error: {message}")),
        LogFormat::Json => tracing::error!("{message}"),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_quoted_cause_is_printed_once() {
        let error = anyhow::anyhow!("no space")
            .context("cannot write: no space")
            .context("cannot save");
        assert_eq!(
            super::format_error_chain(error.as_ref()),
            "cannot save: cannot write: no space"
        );
    }
}

//! Runs the programs in `kotlin/test`.

use std::fs;
use std::io::{BufRead, BufReader, Lines, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use onesum_mobile::ParticipantConfig;

/// Returns `relative_path` in Cargo's target directory.
pub fn build_target_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name(relative_path)
}

/// Writes the files that `readConfig` reads, and the device's tensor.
pub fn write_inputs(directory: &Path, config: &ParticipantConfig, tensor: &[f32]) {
    fs::create_dir_all(directory).unwrap();
    let files: [(_, &[u8]); 4] = [
        ("trust.toml", config.trust_toml.as_bytes()),
        ("urls.txt", &config.urls.join("\n").into_bytes()),
        (
            "schema.json",
            config.schema_json.as_ref().unwrap().as_bytes(),
        ),
        ("tensor.bin", bytemuck::cast_slice(tensor)),
    ];
    for (name, contents) in files {
        fs::write(directory.join(name), contents).unwrap();
    }
}

/// A running Kotlin program. Dropping it sends SIGKILL.
pub struct Jvm {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Jvm {
    /// Starts `onesum.test.CLASS_NAME`, with `directory` as its first argument.
    pub fn start(class_name: &str, directory: &Path, arguments: &[&str]) -> Self {
        let mut command = Command::new(build_target_path("mobile/java"));
        Self::spawn_command(
            command
                .arg(format!("onesum.test.{class_name}"))
                .arg(directory)
                .args(arguments),
        )
    }

    /// Starts any program of `target/mobile`.
    pub fn spawn_command(command: &mut Command) -> Self {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("scripts/build-mobile has been run");
        let output = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, output }
    }

    /// The process id.
    pub fn get_process_id(&self) -> u32 {
        self.child.id()
    }

    /// Returns `None` once the program has exited.
    pub fn read_line(&mut self) -> Option<String> {
        self.output.next().map(Result::unwrap)
    }

    /// Writes to the program's standard input.
    pub fn write_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }
}

impl Drop for Jvm {
    fn drop(&mut self) {
        // Both fail only if the process has already been waited for.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

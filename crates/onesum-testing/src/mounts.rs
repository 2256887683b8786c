//! File systems that only one test sees, and that the kernel unmounts however the test ends.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// A mount namespace, which lasts as long as the shell that made its mounts.
pub struct MountNamespace(Child);

impl MountNamespace {
    /// Runs the shell commands `script` in `directory`, in a new mount namespace. Returns `None`,
    /// and prints that the test is skipped, if the host does not permit the mounts.
    pub fn create(directory: &Path, script: &str) -> Option<Self> {
        let is_root = Path::new("/proc/self").metadata().unwrap().uid() == 0;
        let shell = Command::new("unshare")
            .args((!is_root).then_some("--map-root-user"))
            .args(["--mount", "sh", "-ec", &format!("{script}; echo; read _")])
            .current_dir(directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn();
        let namespace = shell.ok().map(Self).and_then(|mut namespace| {
            let mut output = BufReader::new(namespace.0.stdout.take()?);
            (output.read_line(&mut String::new()).ok()? > 0).then_some(namespace)
        });
        if namespace.is_none() {
            eprintln!("skipped: this host cannot run `{script}`");
        }
        namespace
    }

    /// Returns the path by which this process reaches `relative_path` of the script's directory.
    pub fn resolve(&self, relative_path: &str) -> PathBuf {
        format!("/proc/{}/cwd/{relative_path}", self.0.id()).into()
    }
}

impl Drop for MountNamespace {
    fn drop(&mut self) {
        // Waiting closes the shell's standard input first.
        let _ = self.0.wait();
    }
}

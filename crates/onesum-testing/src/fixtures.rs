//! Extracts the data that earlier releases wrote.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;

/// What precedes the inode number and the birth time in a sealed state of release 0.2.0.
const BOUND_FILE_PREFIX: &[u8] = b"1SBF\x01";

/// Extracts `fixtures/NAME.tar.xz`, such as `v1/local`, into the existing `directory`.
///
/// A sealed state or device file names the inode to which it was written, so an extracted one would
/// count as a copy. Each is edited to name its new inode, in the format of its release.
pub fn extract_fixture(name: &str, directory: &Path) {
    let archive = format!(
        "{}/../../fixtures/{name}.tar.xz",
        env!("CARGO_MANIFEST_DIR")
    );
    let output = Command::new("tar")
        .args(["--extract", "--verbose", "--no-same-owner", "--file"])
        .arg(&archive)
        .current_dir(directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "cannot extract {archive}");
    for name in String::from_utf8(output.stdout).unwrap().lines() {
        let path = directory.join(name);
        if name.ends_with("/state.sealed") {
            rebind_sealed_state(&path);
        } else if name.ends_with(".json") {
            rebind_device_file(&path);
        }
    }
}

fn rebind_sealed_state(path: &Path) {
    let mut contents = fs::read(path).unwrap();
    if contents.starts_with(BOUND_FILE_PREFIX) {
        let (inode, birth_time) = read_identity(path);
        let (inode, birth_time) = (inode.to_le_bytes(), birth_time.to_le_bytes());
        let header = [BOUND_FILE_PREFIX, &inode, &[1], &birth_time].concat();
        contents[..header.len()].copy_from_slice(&header);
        fs::write(path, contents).unwrap();
    }
}

fn rebind_device_file(path: &Path) {
    let mut text = fs::read_to_string(path).unwrap();
    let (inode, birth_time) = read_identity(path);
    // The file's own identity precedes that of its origin.
    for (key, value) in [
        ("\"inode\": ", inode.into()),
        ("\"birth_time_nanoseconds\": ", birth_time),
    ] {
        if let Some((before, after)) = text.split_once(key) {
            let after = after.trim_start_matches(|character: char| character.is_ascii_digit());
            text = format!("{before}{key}{value}{after}");
        }
    }
    fs::write(path, text).unwrap();
}

/// Returns the inode number, and the birth time in nanoseconds or 0 if it is unknown.
fn read_identity(path: &Path) -> (u64, u128) {
    let metadata = path.metadata().unwrap();
    let birth_time = metadata.created().unwrap_or(UNIX_EPOCH);
    let birth_time = birth_time.duration_since(UNIX_EPOCH).unwrap();
    (metadata.ino(), birth_time.as_nanos())
}

//! Finds and measures the enclave binary. The bytes that are measured are the bytes that run.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use onesum_enclave::message::Call;
use onesum_protocol::{Digest, Document, Trust};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::io::Errno;

use crate::LauncherError;
use crate::error::{map_file_error, map_process_error};

pub(crate) const BINARY_NAME: &str = "onesum-enclave";

const SEAL_TIMEOUT: Duration = Duration::from_secs(30);
const SEAL_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// In an enclave binary, its release, [`format_call_suffix`] and a zero byte follow this.
const RELEASE_PREFIX: &[u8] = b"\0onesum-enclave release ";
const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// Releases that begin with this exchange the same frames.
const RELEASE_SERIES: &str = concat!(
    env!("CARGO_PKG_VERSION_MAJOR"),
    ".",
    env!("CARGO_PKG_VERSION_MINOR"),
    "."
);

/// Returns the path of `onesum-enclave` beside the current executable.
pub fn find_enclave_binary() -> Result<PathBuf, LauncherError> {
    let executable =
        std::env::current_exe().map_err(map_process_error("find the current executable"))?;
    let path = executable.with_file_name(BINARY_NAME);
    if !path.is_file() {
        return Err(LauncherError::BinaryNotFound(path));
    }
    Ok(path)
}

/// Reads an enclave binary that is about to be pinned, and fails unless it is of this release.
pub fn read_enclave_binary(path: &Path) -> Result<Vec<u8>, LauncherError> {
    read_binary(path, |release| release == RELEASE)
}

/// Reads an enclave binary that a launcher of this release starts. Devices have pinned it, so it
/// stays in use when a patch release is installed.
pub fn read_compatible_binary(path: &Path) -> Result<Vec<u8>, LauncherError> {
    read_binary(path, |release| release.starts_with(RELEASE_SERIES))
}

/// Computes the measurement that a trust file lists: the BLAKE3 digest of [`read_enclave_binary`].
pub fn measure_binary(path: &Path) -> Result<Digest, LauncherError> {
    Ok(Digest::hash_bytes(&read_enclave_binary(path)?))
}

/// An immutable copy in memory of a binary that the trust file lists.
pub(crate) struct MeasuredBinary {
    image: File,
    pub measurement: Digest,
}

impl MeasuredBinary {
    pub fn load(path: &Path, trust: &Trust) -> Result<Self, LauncherError> {
        let bytes = read_compatible_binary(path)?;
        let measurement = Digest::hash_bytes(&bytes);
        if !trust.measurements.contains(&measurement) {
            let path = path.to_owned();
            return Err(LauncherError::UntrustedBinary { path, measurement });
        }
        let image = create_sealed_image(&bytes)
            .map_err(map_process_error("seal the enclave binary in memory"))?;
        Ok(Self { image, measurement })
    }

    /// The path through which this process and its forks execute the copy.
    pub fn to_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.image.as_raw_fd()).into()
    }
}

fn read_binary(path: &Path, is_accepted: impl Fn(&str) -> bool) -> Result<Vec<u8>, LauncherError> {
    let bytes = fs::read(path).map_err(map_file_error("read the enclave binary", path))?;
    match find_release(&bytes) {
        Some(release) if (release.strip_suffix(&format_call_suffix())).is_some_and(is_accepted) => {
            Ok(bytes)
        }
        release => Err(LauncherError::WrongRelease {
            path: path.to_owned(),
            release: release.unwrap_or("0.2.0 or earlier").to_owned(),
        }),
    }
}

/// Builds of one release have had different calls, so the release alone does not show compatibility.
pub(crate) fn format_call_suffix() -> String {
    format!("+calls.{}", Call::VERSION)
}

fn find_release(bytes: &[u8]) -> Option<&str> {
    let index =
        (bytes.windows(RELEASE_PREFIX.len())).position(|window| window == RELEASE_PREFIX)?;
    let release = CStr::from_bytes_until_nul(&bytes[index + RELEASE_PREFIX.len()..]);
    release.ok()?.to_str().ok()
}

fn create_sealed_image(bytes: &[u8]) -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let descriptor = match memfd_create(BINARY_NAME, flags | MemfdFlags::EXEC) {
        // Before Linux 6.3 the flag does not exist, and every such file is executable.
        Err(Errno::INVAL) => memfd_create(BINARY_NAME, flags),
        result => result,
    };
    let mut image = File::from(descriptor?);
    image.write_all(bytes)?;
    seal_image(&image)?;
    Ok(image)
}

/// Linux refuses the write seal with `EBUSY` if a page keeps an extra reference for about 150 ms.
/// The kernel takes such references itself, as for page migration, and holds them longer under load.
fn seal_image(image: &File) -> io::Result<()> {
    let seals = SealFlags::WRITE | SealFlags::GROW | SealFlags::SHRINK | SealFlags::SEAL;
    let deadline = Instant::now() + SEAL_TIMEOUT;
    loop {
        match fcntl_add_seals(image, seals) {
            Err(Errno::BUSY) if Instant::now() < deadline => thread::sleep(SEAL_RETRY_INTERVAL),
            result => return Ok(result?),
        }
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn sealing_outlasts_a_transient_page_reference() {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let mut image = File::from(memfd_create(BINARY_NAME, flags).unwrap());
        image.write_all(&[1; 4096]).unwrap();
        // The pipe references the page until it is closed.
        let pipe = io::pipe().unwrap();
        rustix::fs::sendfile(&pipe.1, &image, Some(&mut 0), 4096).unwrap();
        assert_eq!(fcntl_add_seals(&image, SealFlags::WRITE), Err(Errno::BUSY));
        thread::spawn(move || {
            thread::sleep(Duration::from_secs(1));
            drop(pipe);
        });
        seal_image(&image).unwrap();
        assert!(image.write_all(&[2]).is_err());
    }

    #[test]
    fn a_launcher_starts_its_own_series_and_only_its_own_release_is_pinned() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut trust = Fixture::new(1).trust;
        let suffix = format_call_suffix();
        for (release, is_started, is_pinned) in [
            (format!("{RELEASE}{suffix}"), true, true),
            (format!("{RELEASE_SERIES}999{suffix}"), true, false),
            (format!("999.0.0{suffix}"), false, false),
            (format!("{RELEASE}+calls.0"), false, false),
            (RELEASE.to_owned(), false, false),
        ] {
            let bytes = [b"code", RELEASE_PREFIX, release.as_bytes(), b"\0code"].concat();
            fs::write(&file, &bytes).unwrap();
            trust.measurements = vec![Digest::hash_bytes(&bytes)];
            let errors = [
                MeasuredBinary::load(file.path(), &trust).err(),
                measure_binary(file.path()).err(),
            ];
            assert_eq!(
                errors.each_ref().map(Option::is_none),
                [is_started, is_pinned]
            );
            for error in errors.into_iter().flatten() {
                assert!(
                    error
                        .to_string()
                        .contains(&format!("of release {release},"))
                );
            }
        }
    }
}

//! Enforces an [`AccessPolicy`] with Landlock.

use landlock::{
    ABI, Access, AccessFs, CompatLevel, Compatible, Ruleset, RulesetAttr, RulesetCreatedAttr,
    RulesetError, Scope, path_beneath_rules,
};

use super::{AccessPolicy, Confinement};

/// The first Landlock, which already restricts reading, writing and tracing.
const REQUIRED_ABI: ABI = ABI::V1;
/// Rights and scopes up to this version are enforced where the kernel has them.
const PREFERRED_ABI: ABI = ABI::V6;

const LIBRARY_DIRECTORIES: &[&str] = &["/lib", "/lib64", "/usr/lib", "/usr/lib64"];

/// Public TLS roots, and what the runtime reads.
const SYSTEM_PATHS: &[&str] = &[
    "/dev/urandom",
    "/etc/ld.so.cache",
    "/etc/pki/ca-trust",
    "/etc/pki/tls/certs",
    "/etc/ssl/certs",
    "/proc/self",
    "/proc/stat",
    "/sys/devices/system/cpu",
    "/sys/fs/cgroup",
    "/usr/share/ca-certificates",
];

/// The directories of `hosts`, `resolv.conf` and the targets of its usual symbolic links. A rule
/// belongs to an inode, so one on a file would end when a rename replaces that file.
const RESOLVER_DIRECTORIES: &[&str] = &[
    "/etc",
    "/run/NetworkManager",
    "/run/resolvconf",
    "/run/systemd/resolve",
];

/// Each rule follows a symbolic link, which may point outside [`RESOLVER_DIRECTORIES`].
const RESOLVER_FILES: &[&str] = &["/etc/hosts", "/etc/nsswitch.conf", "/etc/resolv.conf"];

pub(super) fn apply_file_rules(policy: &AccessPolicy) -> Result<Confinement, RulesetError> {
    let Ok(ruleset) = Ruleset::default()
        .set_compatibility(CompatLevel::HardRequirement)
        .handle_access(AccessFs::from_all(REQUIRED_ABI))
    else {
        return Ok(Confinement::Unsupported);
    };
    let read = AccessFs::ReadFile | AccessFs::ReadDir;
    // No device nodes: one for the disk would expose every file to a node that runs as root.
    let write = read
        | AccessFs::WriteFile
        | AccessFs::Truncate
        | AccessFs::MakeReg
        | AccessFs::MakeDir
        | AccessFs::RemoveFile
        | AccessFs::RemoveDir;
    // A rule needs the path's type, which a failed mount does not give.
    let writable_directories = policy
        .writable_directories
        .iter()
        .filter(|path| path.is_dir());
    let mut ruleset = ruleset
        .set_compatibility(CompatLevel::BestEffort)
        .handle_access(AccessFs::from_all(PREFERRED_ABI))?
        .scope(Scope::from_all(PREFERRED_ABI))?
        .create()?
        .add_rules(path_beneath_rules(LIBRARY_DIRECTORIES, read))?
        .add_rules(path_beneath_rules(SYSTEM_PATHS, read))?
        .add_rules(path_beneath_rules(&policy.readable_paths, read))?
        .add_rules(path_beneath_rules(writable_directories, write))?;
    if policy.resolves_names {
        ruleset = ruleset
            .add_rules(path_beneath_rules(RESOLVER_DIRECTORIES, AccessFs::ReadFile))?
            .add_rules(path_beneath_rules(RESOLVER_FILES, AccessFs::ReadFile))?;
    }
    if let Some(program) = &policy.program {
        // The library directories hold the dynamic loader.
        ruleset = ruleset
            .add_rules(path_beneath_rules([program], read | AccessFs::Execute))?
            .add_rules(path_beneath_rules(LIBRARY_DIRECTORIES, AccessFs::Execute))?;
    }
    ruleset.restrict_self()?;
    Ok(Confinement::Enforced)
}

//! Lays out `onesum` and the test build of the enclave as an installation does.

use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

/// Returns the path of an `onesum` that has `onesum-enclave` beside it.
pub fn get_program() -> &'static str {
    static PROGRAM: LazyLock<String> = LazyLock::new(|| {
        let program = env!("CARGO_BIN_EXE_onesum");
        let enclave = env!("CARGO_BIN_EXE_onesum-service-test-enclave");
        let directory = Path::new(program).with_file_name("test-installation");
        std::fs::create_dir_all(&directory).unwrap();
        for (source, name) in [(program, "onesum"), (enclave, "onesum-enclave")] {
            let mut link = Command::new("ln");
            link.args(["-f", source]).arg(directory.join(name));
            assert!(link.status().unwrap().success());
        }
        format!("{}/onesum", directory.display())
    });
    &PROGRAM
}

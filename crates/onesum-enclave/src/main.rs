//! The trusted component. `onesum enclave` measures, caps and starts this binary.

fn main() -> std::process::ExitCode {
    onesum_enclave::run()
}

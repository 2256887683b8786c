//! The enclave binary as it runs on a host that has swap.

fn main() -> std::process::ExitCode {
    onesum_enclave::run_with_swap(true)
}

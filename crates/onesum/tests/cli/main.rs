//! The operator's commands, run as real processes.

mod bench;
mod checks;
mod device;
mod enroll;
#[path = "../support/haproxy.rs"]
mod haproxy;
mod hosts;
mod init;
mod load_balancer;
mod node;
mod release;
mod schema;
#[path = "../support/mod.rs"]
mod support;
mod up;
mod zones;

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
#[path = "../support/nginx.rs"]
#[allow(dead_code, reason = "the service suite uses the rest")]
mod nginx;
mod node;
mod release;
mod schema;
#[path = "../support/mod.rs"]
mod support;
mod up;
mod zones;

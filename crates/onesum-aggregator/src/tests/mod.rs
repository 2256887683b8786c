//! Whole aggregators on real sockets, over in-memory storage and in-process enclave replicas, so
//! that any single storage call can fail, block or apply late.

mod admission;
mod announcements;
mod commits;
mod crash_points;
mod deadline;
mod eviction;
mod finalization;
mod fuzzing;
mod halts;
mod harness;
mod imports;
mod interference;
mod known_issues;
mod ledger_marks;
mod ledger_view;
mod model_files;
mod models;
mod outages;
mod overload;
mod partial_upload;
mod pipeline;
mod reboots;
mod refusals;
mod replica_probe;
mod restored_ledger;
mod results;
mod retention;
mod retries;
mod staging;
mod staging_memory;
mod stale_view;
mod store_faults;
mod validation;
mod watermark_quorums;
mod witnesses;

//! The `zograph` binary as real processes.
//!
//! Clusters use the emulator. If `ZOGRAPH_TEST_S3_ENDPOINT` is set, they use the bucket `zograph`
//! of that server instead, with `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY` or MinIO's defaults.

#![allow(clippy::disallowed_methods, clippy::unwrap_used)]

mod branches;
mod commands;
mod failover;
mod history;
mod loads;
mod local_clusters;
mod logs;
mod maintenance;
mod manual;
mod mcp;
#[cfg(target_os = "linux")]
mod memory;
mod outcomes;
mod queries;
mod released_store;
mod restarts;
mod schemas;
mod streams;
mod support;
mod typed_values;
mod upgrades;

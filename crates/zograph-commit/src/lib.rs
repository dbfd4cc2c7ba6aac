//! The zograph commit protocol.

mod error;

pub use error::{Error, ErrorCode, Result};

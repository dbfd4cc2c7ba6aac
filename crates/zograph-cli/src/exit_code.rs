//! Reports a failed command on stderr and in the exit code.

use std::process::ExitCode;

use zograph::{Error, ErrorCode};
use zograph_server::ErrorResponse;

/// The text under `zograph --help`.
pub(crate) const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  Success
  1  Any other failure
  2  Invalid arguments or request
  3  Conflict, constraint violation or fenced write ID
  4  Not found or expired
  5  Missing token or right, or the store denies access
  6  Unavailable or throttled; nothing was written
  7  The write's outcome is unknown; ask `zograph status`
141  The reader closed stdout before the end of a streamed read";

/// What a shell reports for a command that `SIGPIPE` has ended.
const CLOSED_STDOUT_EXIT_CODE: u8 = 141;

fn get_exit_code(code: ErrorCode) -> u8 {
    match code {
        ErrorCode::Damaged | ErrorCode::Internal => 1,
        ErrorCode::InvalidRequest | ErrorCode::LimitExceeded | ErrorCode::WriteIdReused => 2,
        ErrorCode::Conflict | ErrorCode::ConstraintViolation | ErrorCode::WriteIdFenced => 3,
        ErrorCode::NotFound | ErrorCode::VersionExpired => 4,
        ErrorCode::Unauthenticated | ErrorCode::Forbidden | ErrorCode::StoreDenied => 5,
        ErrorCode::Throttled | ErrorCode::Unavailable => 6,
        // The job that holds the write ID may still commit.
        ErrorCode::OutcomeUnknown | ErrorCode::WriteInProgress => 7,
    }
}

/// Prints `error`, in the API's JSON if `is_json` and it is a database error.
pub(crate) fn report_error(error: &anyhow::Error, is_json: bool) -> ExitCode {
    // Only a command that streams a read stops for this reason.
    if crate::output::is_closed_stdout(error) {
        return ExitCode::from(CLOSED_STDOUT_EXIT_CODE);
    }
    let database_error = error.downcast_ref::<Error>();
    let json = database_error.filter(|_| is_json).map(ErrorResponse::from);
    let text = match json.and_then(|json| serde_json::to_string(&json).ok()) {
        Some(json) => json,
        None => {
            let lines = format!("error: {error:#}");
            lines.lines().map(crate::output::escape_controls).collect::<Vec<_>>().join("\n")
        }
    };
    crate::output::print_notice(&text);
    ExitCode::from(database_error.map_or(1, |error| get_exit_code(error.code)))
}

//! The positions at which a streamed result can start without the work of its earlier rows.
//!
//! In a branch with a [`Source`], such a position lies before the first row of the result that a row
//! of the source produces.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode};

use crate::error::{QueryError, Result};
use crate::plan::Plan;
use crate::plan::source::Source;

/// A row of a source: the position of its table and its primary key, or its index in a list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceRow(pub(crate) u64, pub(crate) Bytes);

/// A position in the result of one statement, with the same parameters and version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The rows of the result before the position.
    pub row_count: u64,
    /// The time that the later rows must use for `datetime()`. It is 0 if the statement has no such
    /// call, so that every run gives the same cursor.
    pub(crate) start_time_ms: u64,
    pub(crate) branch_index: usize,
    /// The rows of that branch before the position.
    pub(crate) branch_row_count: u64,
    /// The index of the alternative, if the source is a choice.
    pub(crate) alternative: usize,
    pub(crate) source_row: SourceRow,
}

pub(crate) fn create_checkpoint_error() -> QueryError {
    let message = "`cursor` has a position that this result does not have; start it again";
    Error::new(ErrorCode::Conflict, message).into()
}

impl Checkpoint {
    /// Returns the source that the position belongs to. Fails if `plan` has no such source.
    pub(crate) fn get_source<'a>(&self, plan: &'a Plan) -> Result<&'a Source> {
        let source = plan.query.branches.get(self.branch_index).and_then(|it| it.source.as_ref());
        source.filter(|it| self.alternative < it.slots.len()).ok_or_else(create_checkpoint_error)
    }
}

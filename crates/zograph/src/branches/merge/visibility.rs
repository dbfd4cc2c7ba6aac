//! Hides the values in a merge's conflicts from callers that may not read their branches.
//!
//! The base can be a version of a third branch, and any reader of the target can get the error of
//! a merge job. So an error names the branches of its values, and is filtered for each caller.

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use zograph_commit::Error;

use super::{changes::MergeStates, conflicts::has_conflict_list};
use crate::Database;

/// The key of [`Restriction`] in the details of an error.
const RESTRICTION_KEY: &str = "restriction";
const RESTRICTED_MESSAGE: &str =
    "the merge has conflicts; listing them needs the read right on its source";

/// The branches, other than the target, from which a merge reads.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct MergedBranches {
    source: String,
    bases: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Restriction {
    branches: MergedBranches,
    /// The original message, which has the key of the first conflict.
    message: String,
}

impl MergedBranches {
    pub(super) fn from_states(states: &MergeStates) -> Self {
        let bases = states.base.list_states();
        Self {
            source: states.source.revision.branch.clone(),
            bases: bases.into_iter().map(|state| state.revision.branch.clone()).collect(),
        }
    }

    /// Marks an error that has conflicts for [`Database::filter_conflicts`].
    pub(super) fn restrict_conflicts(&self, error: Error) -> Error {
        if !has_conflict_list(&error) {
            return error;
        }
        let mut details = error.get_details();
        let restriction = Restriction { branches: self.clone(), message: error.message };
        details[RESTRICTION_KEY] = json!(restriction);
        Error::new(error.code, RESTRICTED_MESSAGE).with_details(details)
    }
}

impl Database {
    /// Returns the error of a merge with the values that this handle may read.
    pub(crate) fn filter_conflicts(&self, error: Error) -> Error {
        if !has_conflict_list(&error) {
            return error;
        }
        let mut details = error.get_details();
        let restriction = details.as_object_mut().and_then(|fields| fields.remove(RESTRICTION_KEY));
        match restriction.and_then(|json| serde_json::from_value(json).ok()) {
            Some(Restriction { branches, message }) if self.is_readable(&branches.source) => {
                if !branches.bases.iter().all(|branch| self.is_readable(branch)) {
                    let conflicts = details["conflicts"].as_array_mut().into_iter().flatten();
                    conflicts.for_each(|conflict| conflict["base"] = Json::Null);
                    details["is_base_hidden"] = true.into();
                }
                Error::new(error.code, message).with_details(details)
            }
            // The jobs of release 0.1.0 have not recorded their branches.
            None if self.read_filter.is_none() => error,
            _ => Error::new(error.code, RESTRICTED_MESSAGE)
                .with_details(json!({ "conflicts": [], "is_truncated": true })),
        }
    }
}

//! Merges and reverts, and the dry runs that find their resolutions.

use std::collections::BTreeSet;

use serde_json::{Value as Json, json};
use zograph::branches::{ConflictKind, MergeConflict, MergeResponse, OnConflict};
use zograph::{ErrorCode, Result};

use super::checks::{Resolutions, get_conflict_id};
use super::graph::{RowId, get_row_id, parse_key};
use crate::harness::*;

#[derive(Clone, Debug)]
pub(super) enum Operation {
    Merge { source: String, source_version: u64 },
    Revert { version: u64 },
}

#[derive(Clone, Debug)]
pub(super) struct Request {
    pub(super) branch: String,
    pub(super) operation: Operation,
    pub(super) on_conflict: OnConflict,
    pub(super) resolutions: Resolutions,
}

/// The number of resolved conflicts, or the listed ones.
pub(super) type Answer = std::result::Result<u64, BTreeSet<(RowId, String, Option<String>)>>;

/// Returns the conflicts of a refusal. No other error is expected.
fn list_conflicts(response: &Result<MergeResponse>) -> Vec<MergeConflict> {
    let Err(error) = response else { return Vec::new() };
    let details = error.get_details();
    assert!(details["conflicts"].is_array(), "refused without conflicts: {error:?}");
    let conflicts: Vec<MergeConflict> = parse(details["conflicts"].clone());
    let is_constraint = conflicts.iter().all(|it| it.kind == ConflictKind::Constraint);
    let code = if is_constraint { ErrorCode::ConstraintViolation } else { ErrorCode::Conflict };
    assert_eq!((error.code, &details["total_count"]), (code, &json!(conflicts.len())));
    conflicts
}

/// Returns the part of a response that depends on neither the direction nor the size of a merge.
pub(super) fn get_answer(response: &Result<MergeResponse>) -> Answer {
    let summarize =
        |it: MergeConflict| (get_conflict_id(&it), format!("{:?}", it.kind), it.property);
    match response {
        Ok(response) => Ok(response.resolved_conflict_count),
        Err(_) => Err(list_conflicts(response).into_iter().map(summarize).collect()),
    }
}

fn list_named_owners(conflict: &MergeConflict) -> Vec<RowId> {
    let words = conflict.message.split('"').filter(|_| conflict.kind == ConflictKind::Constraint);
    let keys =
        words.filter(|word| word.strip_prefix("file").is_some_and(|it| it.parse::<u8>().is_ok()));
    keys.map(|key| get_row_id("File", &json!({"id": key}))).collect()
}

pub(super) fn get_other_side(side: OnConflict) -> OnConflict {
    match side {
        OnConflict::Fail => OnConflict::Fail,
        OnConflict::Source => OnConflict::Target,
        OnConflict::Target => OnConflict::Source,
    }
}

impl Request {
    pub(super) fn new(branch: &str, operation: Operation) -> Self {
        let (on_conflict, resolutions) = Default::default();
        Self { branch: branch.to_owned(), operation, on_conflict, resolutions }
    }

    pub(super) async fn send(&self, harness: &Harness, dry_run: bool) -> Result<MergeResponse> {
        let resolutions = self.resolutions.iter();
        let resolutions = resolutions
            .map(|(id, side)| json!({"table": id.0, "key": parse_key(id), "take": side}));
        let mut body = json!({"branch": self.branch, "on_conflict": self.on_conflict,
            "resolutions": Json::from_iter(resolutions), "dry_run": dry_run});
        match &self.operation {
            Operation::Merge { source, source_version } => {
                (body["source"], body["source_version"]) = (json!(source), json!(source_version));
                harness.database.merge_branch(parse(body)).await
            }
            Operation::Revert { version } => {
                body["version"] = json!(version);
                harness.database.revert_commit(parse(body)).await
            }
        }
    }

    /// Adds a resolution for each listed conflict until the dry run succeeds, and returns those
    /// conflicts. Fails with the last ones if none of them can get a further resolution.
    pub(super) async fn resolve_conflicts(
        &mut self,
        harness: &Harness,
        choose_side: impl Fn() -> OnConflict,
    ) -> std::result::Result<Vec<MergeConflict>, Vec<MergeConflict>> {
        let mut resolved = Vec::new();
        loop {
            let conflicts = list_conflicts(&self.send(harness, true).await);
            if conflicts.is_empty() {
                return Ok(resolved);
            }
            let earlier = self.resolutions.clone();
            for conflict in &conflicts {
                let id = get_conflict_id(conflict);
                let Some(&side) = earlier.get(&id) else {
                    self.resolutions.entry(id).or_insert_with(&choose_side);
                    continue;
                };
                // An edge that dangles after its own resolution needs one for the named owners.
                for owner in list_named_owners(conflict) {
                    self.resolutions.entry(owner).or_insert(side);
                }
            }
            if self.resolutions == earlier {
                return Err(conflicts);
            }
            resolved.extend(conflicts);
        }
    }
}

//! Has a replica of `main` plan a small merge, so that the receiving process loads neither branch.
//!
//! Only the receiving process submits the plan, so a replica that fails or answers late can leave a
//! pin behind, but never a commit. Any merge that needs more than one plan is planned where it arrived.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::format::encode_row;
use zograph_commit::{ErrorCode, ReadRoute, Result, WriteError};

use super::{
    Merge, MergeSource, apply::MergeOutcome, catch_up::MergeRebase, conflicts::has_conflict_list,
    decode_outcome, visibility::MergedBranches,
};
use crate::branches::{
    OnConflict, Resolution, adoption::SourcePin, decode_stored, working_set::MAX_MERGE_BYTES,
};
use crate::forwarding::{FollowerRead, create_route};
use crate::rebase::Rebase;
use crate::write::WriteOptions;
use crate::{Database, MAIN_BRANCH, WriteResponse};

/// The fields of a merge that its plan depends on.
#[derive(Serialize, Deserialize)]
pub(crate) struct MergePlanRequest {
    branch: String,
    source: MergeSource,
    on_conflict: OnConflict,
    resolutions: Vec<Resolution>,
    write_id: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct ForwardedPlan {
    payload: Bytes,
    pin: Option<SourcePin>,
    branches: MergedBranches,
}

impl FollowerRead for MergePlanRequest {
    const KIND: u8 = b'M';

    fn get_route(&self) -> (&str, ReadRoute) {
        let source = self.source.get_branch().filter(|name| *name != MAIN_BRANCH);
        (MAIN_BRANCH, create_route(None, &source.unwrap_or(&self.branch)))
    }

    /// Returns an encoded `Option<ForwardedPlan>`, which is `None` if the sender must plan the merge.
    async fn answer_locally(self, database: &Database) -> Result<Bytes> {
        let Self { branch, source, on_conflict, resolutions, write_id } = self;
        let options = WriteOptions { branch, write_id, ..WriteOptions::default() };
        let mut merge = Merge::new(database, source, (on_conflict, resolutions), false, options);
        merge.may_open_job = false;
        let planning = Box::pin(merge.encode_first_plan());
        let plan = match database.run_with_working_set(MAX_MERGE_BYTES, planning).await {
            Ok(payload) => {
                Some(ForwardedPlan { payload, pin: merge.pin, branches: merge.branches })
            }
            Err(error) => {
                database.release_source_pin(merge.pin).await;
                if error.code == ErrorCode::Throttled {
                    return Err(error);
                }
                None
            }
        };
        Ok(encode_row(&plan))
    }
}

impl Merge {
    async fn encode_first_plan(&mut self) -> Result<Bytes> {
        let (database, mut states) = (self.database.clone(), None);
        let (plan, side) = self.create_plan(&database, &mut states, true).await?;
        let base = side.kept.snapshot.clone();
        let mut policy = MergeRebase { plan, side, has_failed: false };
        Rebase::new(&database, self.options.clone()).encode_plan(&base, &mut policy).await
    }

    /// Submits the plan of a replica. Returns `None` if this process must plan the merge.
    pub(super) async fn run_forwarded_attempt(
        &mut self,
    ) -> Result<Option<(WriteResponse, MergeOutcome)>> {
        let Some(ForwardedPlan { payload, pin, branches }) = self.request_plan().await? else {
            return Ok(None);
        };
        self.branches = branches;
        match self.database.submit_with_pin(&self.options, payload, pin).await {
            Err(WriteError::Refused(error))
                if error.needs_new_plan() || error.code == ErrorCode::Damaged =>
            {
                self.needs_survey = has_conflict_list(&error);
                Ok(None)
            }
            outcome => decode_outcome(outcome?).map(Some),
        }
    }

    async fn request_plan(&self) -> Result<Option<ForwardedPlan>> {
        let branch = &self.options.branch;
        let has_main = branch == MAIN_BRANCH || self.source.get_branch() == Some(MAIN_BRANCH);
        // A replica plans with all rights.
        if !has_main || self.is_dry_run || self.database.find_row_rights(branch).is_some() {
            return Ok(None);
        }
        let request = MergePlanRequest {
            branch: branch.clone(),
            source: self.source.clone(),
            on_conflict: self.on_conflict,
            resolutions: self.resolutions.clone(),
            write_id: self.options.write_id.clone(),
        };
        match self.database.forward_request(&request).await {
            Some(answer) => decode_stored("forwarded plan", &answer?),
            None => Ok(None),
        }
    }
}

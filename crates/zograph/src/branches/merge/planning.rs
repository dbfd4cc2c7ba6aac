//! Finds the merge base, merges the schemas, and chooses how the rows are merged.

use std::{collections::BTreeSet, future::ready, sync::Arc};

use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_graph::{IdTranslator, Schema};

use super::{
    Merge, MergeSource,
    apply::{MergeOutcome, MergePlan, create_stale_plan_error},
    base::Base,
    changes::{KeptSide, MergeStates, SideChanges, TablePlan},
    conflicts::{Conflicts, Sides},
    drops::find_modified_items,
    schema::SchemaMerger,
    visibility::MergedBranches,
};
use crate::{
    CommitKind, MAIN_BRANCH,
    branches::{PAGE_KEY_COUNT, adoption::Adoption, lineage::Ancestry, state::State},
    history::Revision,
};

/// A merge with more changed rows or bytes than these is a job.
const MAX_INLINE_ROW_COUNT: usize = 5_000;
const MAX_INLINE_BYTES: usize = 4 << 20;
/// Up to this many source changes are copied even if the target has fewer, because adopting the
/// source's files makes every row count as changed for `unchanged_since`.
const MIN_ADOPTED_ROW_COUNT: usize = 1_000;

impl Merge {
    /// Returns the plan, and the snapshot of the side whose files it keeps.
    pub(super) async fn create_plan(&mut self, may_adopt: bool) -> Result<(MergePlan, Snapshot)> {
        let database = &self.database.clone();
        let (states, mut plan) = self.open_states().await?;
        self.branches = MergedBranches::from_states(&states);
        plan.schema = Arc::new(self.merge_schemas(&states, &mut plan.outcome).await?);
        plan.outcome.tables = list_redefined_tables([&plan.target_schema, &plan.schema]);
        let mut side = states.open_changes(database, &plan.schema, KeptSide::Target).await?;
        let mut is_adopting = false;
        // The files of `main` stay its own, and a revert has no other side to take files from.
        // The target's tables and columns keep their IDs, so the source's files must have those.
        let has_common_ids = states.source.schema == *states.source.get_stored_schema();
        if may_adopt
            && has_common_ids
            && plan.kind == CommitKind::Merge
            && self.options.branch != MAIN_BRANCH
        {
            let target_side = states.open_changes(database, &plan.schema, KeptSide::Source).await?;
            if has_fewer_changes(&target_side, &side).await? {
                plan.outcome.tables.extend(side.list_changed_tables().await?);
                (side, is_adopting) = (target_side, true);
            }
        }
        // An adopting plan is stale after any commit, and a dry run sees none.
        let has_concurrent_commits = !is_adopting && !self.is_dry_run;
        let has_guarded_drops = !plan.list_guarded_drops().is_empty();
        if has_concurrent_commits && has_guarded_drops {
            side.include_deleted_rows(database).await?;
        }
        // The pin protects the adopted files, and the base of the next merge.
        let pin_source = async {
            let Revision { branch, version } = &plan.source;
            match !self.is_dry_run && (is_adopting || !plan.ancestor_updates.is_empty()) {
                true => database
                    .pin_source(branch, Some(*version), &self.options, ready)
                    .await
                    .map(Some),
                false => Ok(None),
            }
        };
        let (pin, tables) = futures::join!(pin_source, collect_changes(&side));
        let (pin, pinned_snapshot) = pin?.unzip();
        self.pin = pin;
        match tables? {
            Some(tables) => plan.tables = tables,
            None => {
                let job = self.open_job().await?;
                tokio::select! {
                    biased;
                    error = job.wait_for_abort() => return Err(error),
                    result = plan.write_runs(&side, job) => result?,
                }
            }
        }
        if has_concurrent_commits && (plan.runs.is_some() || has_guarded_drops) {
            let target = database.get_branch(&self.options.branch)?;
            plan.catch_up(&target, &side).await?;
        }
        if let Some(snapshot) = pinned_snapshot.filter(|_| is_adopting) {
            let namer = database.get_branch(&self.options.branch)?.create_namer().await?;
            let (mut adoption, _) =
                Adoption::prepare(&plan.source.branch, snapshot, &namer, false).await?;
            adoption.retain_tables(&plan.schema);
            plan.adoption = Some(adoption);
        }
        Ok((plan, side.kept.snapshot.clone()))
    }

    /// Opens the target and `version` of the branch `source`, each with its ancestors.
    async fn open_sides(
        &self,
        source: &str,
        version: Option<u64>,
    ) -> Result<[(State, Ancestry); 2]> {
        let open_side = |branch, version| async move {
            let state = self.database.open_state(branch, version).await?;
            state.read_ancestry().await.map(|ancestry| (state, ancestry))
        };
        Ok(futures::try_join!(open_side(&self.options.branch, None), open_side(source, version))?
            .into())
    }

    /// Opens the base whose ancestors are `common`, which were those of the target and `version` of
    /// `source`. With a short retention, a collector can release it as soon as a concurrent merge
    /// has replaced it; the plan is then stale.
    async fn open_base(
        &self,
        source: &str,
        version: Option<u64>,
        common: Ancestry,
        translator: &mut IdTranslator,
    ) -> Result<Base> {
        let base = self.database.open_base(common.clone(), 0, translator).await;
        let is_unavailable = match &base {
            Ok(base) => base.as_ref().is_some_and(|base| !base.is_complete()),
            Err(error) => error.code == ErrorCode::VersionExpired,
        };
        if is_unavailable {
            let [(_, known), (_, merged)] = self.open_sides(source, version).await?;
            if known.intersect(&merged) != common {
                return Err(create_stale_plan_error("another merge changed the merge base"));
            }
        }
        base?.ok_or_else(|| {
            let target = &self.options.branch;
            let message = format!("branches {target:?} and {source:?} have no common ancestor");
            Error::new(ErrorCode::Damaged, message)
        })
    }

    /// Opens the three states in the IDs of the target, and returns them with a plan that changes nothing yet.
    async fn open_states(&self) -> Result<(MergeStates, MergePlan)> {
        let (database, branch) = (&self.database, &self.options.branch);
        let translator = &mut IdTranslator::default();
        let (states, kind, source, ancestor_updates) = match &self.source {
            MergeSource::Branch { name, version } => {
                let [(mut target, known), (mut source, merged)] =
                    self.open_sides(name, *version).await?;
                target.translate_ids(translator);
                source.translate_ids(translator);
                let common = known.intersect(&merged);
                let base = self.open_base(name, *version, common, translator).await?;
                let revision = source.revision.clone();
                let mut states = MergeStates { base, source, target };
                states.unify_added_objects(translator);
                (states, CommitKind::Merge, revision, known.list_updates(&merged))
            }
            MergeSource::Revert(version) => {
                let (mut target, mut base) = futures::try_join!(
                    database.open_state(branch, None),
                    database.open_state(branch, Some(*version))
                )?;
                if *version <= target.lineage.created_version {
                    let message = format!(
                        "version {version} is not a commit after the creation of branch {branch:?}"
                    );
                    return Err(Error::new(ErrorCode::InvalidRequest, message));
                }
                let (mut source, revision) =
                    (database.open_state(branch, Some(version - 1)).await?, base.revision.clone());
                for state in [&mut target, &mut source, &mut base] {
                    state.translate_ids(translator);
                }
                (
                    MergeStates { base: Base::State(base), source, target },
                    CommitKind::Revert,
                    revision,
                    Vec::new(),
                )
            }
        };
        let plan = MergePlan {
            kind,
            source,
            on_conflict: self.on_conflict,
            checked_version: states.target.revision.version,
            created_version: states.target.lineage.created_version,
            target_schema: Arc::clone(&states.target.schema),
            schema: Arc::clone(&states.target.schema),
            ancestor_updates,
            adoption: None,
            tables: Vec::new(),
            runs: None,
            outcome: MergeOutcome::default(),
        };
        Ok((states, plan))
    }

    async fn merge_schemas(
        &self,
        states: &MergeStates,
        outcome: &mut MergeOutcome,
    ) -> Result<Schema> {
        states.check_matching(&self.database).await?;
        let schemas = states.get_schemas();
        let [source, target] = [&states.source, &states.target].map(|it| Base::State(it.clone()));
        let sides = Sides { base: &states.base, source: &source, target: &target };
        let modified_items = &find_modified_items(&self.database, sides).await?;
        let conflicts = &mut Conflicts::new(self.on_conflict);
        let schema = SchemaMerger { schemas, modified_items, conflicts }.merge();
        conflicts.check()?;
        outcome.resolved_count = conflicts.resolved_count;
        Ok(schema)
    }
}

/// Lists the names of the tables that only one of `schemas` has as they are.
fn list_redefined_tables(schemas: [&Schema; 2]) -> Vec<String> {
    let names = schemas.iter().flat_map(|schema| schema.list_tables()).map(|table| &table.name);
    let names: BTreeSet<_> =
        names.filter(|name| schemas[0].find_table(name) != schemas[1].find_table(name)).collect();
    names.into_iter().cloned().collect()
}

/// Returns whether `target` has clearly fewer changes than `source`, at the cost of the smaller.
async fn has_fewer_changes(target: &SideChanges<'_>, source: &SideChanges<'_>) -> Result<bool> {
    let mut limit = MIN_ADOPTED_ROW_COUNT;
    loop {
        if source.has_at_most(limit).await? {
            return Ok(false);
        } else if target.has_at_most(limit).await? {
            return Ok(true);
        }
        limit = limit.saturating_mul(4);
    }
}

pub(super) fn exceeds_inline_limit(row_count: usize, byte_count: usize) -> bool {
    row_count > MAX_INLINE_ROW_COUNT || byte_count > MAX_INLINE_BYTES
}

/// Returns the tables with their changes, or `None` if those are too many for a payload.
async fn collect_changes(side: &SideChanges<'_>) -> Result<Option<Vec<TablePlan>>> {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    let (row_count, byte_count) = (&AtomicUsize::new(0), &AtomicUsize::new(0));
    let is_too_large = || exceeds_inline_limit(row_count.load(Relaxed), byte_count.load(Relaxed));
    let collect_table = |position: usize| async move {
        let mut plan = side.tables[position].clone();
        let mut keys = side.scan_keys(&plan);
        while !is_too_large()
            && let Some(changes) = side.read_page(&plan, &mut keys, PAGE_KEY_COUNT).await?
        {
            row_count.fetch_add(changes.len(), Relaxed);
            byte_count.fetch_add(
                changes.iter().map(|(key, change)| key.len() + change.count_bytes()).sum(),
                Relaxed,
            );
            plan.changes.extend(changes);
        }
        Ok(plan)
    };
    let mut tables =
        zograph_graph::run_concurrently((0..side.tables.len()).map(collect_table)).await?;
    tables.retain(|plan| plan.is_rewrite || !plan.changes.is_empty());
    Ok((!is_too_large()).then_some(tables))
}

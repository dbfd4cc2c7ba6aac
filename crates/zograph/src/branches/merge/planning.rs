//! Finds the merge base, merges the schemas, and chooses how the rows are merged.

use std::{collections::BTreeSet, future::ready, slice, sync::Arc, time::Duration};

use zograph_commit::{Branch, Error, ErrorCode, ForkPoint, PinHolder, Result};
use zograph_graph::{IdTranslator, Schema};
use zograph_store::boxed_future;

use super::{
    Merge, MergeSource,
    apply::{MergeOutcome, MergePlan, create_stale_plan_error},
    base::Base,
    changes::{KeptSide, MergeStates, SideChanges, TablePlan},
    conflicts::{Conflicts, PagePosition, Sides},
    drops::find_modified_items,
    policy::Policy,
    schema::SchemaMerger,
    units::UnitHashes,
    visibility::MergedBranches,
};
use crate::{
    CommitKind, Database, MAIN_BRANCH, RowRights,
    branches::{
        PAGE_KEY_COUNT,
        adoption::{Adoption, FORK_ROW_KEYS},
        ancestry::{AncestryComparison, CommonAncestors},
        candidates::measure_batches,
        lineage::AncestorUpdate,
        state::State,
        table_ancestry::{TableAncestry, TableAncestryUpdate},
    },
    cursor::CursorCommits,
    history::Revision,
    load::RepositoryChanges,
    rebase::SchemaScope,
};

/// A merge with more changed rows or bytes than these is a job.
const MAX_INLINE_ROW_COUNT: usize = 5_000;
const MAX_INLINE_BYTES: usize = 4 << 20;
/// So is one whose changes apply to larger rows, since the committer would have to write those.
const MAX_INLINE_KEPT_BYTES: usize = 32 << 20;
/// The size of a new ancestor in a payload, besides its name.
const ANCESTOR_BYTES: usize = 32;
/// Up to this many source changes are copied even if the target has fewer, because adopting the
/// source's files makes every row count as changed for `unchanged_since`.
const MIN_ADOPTED_ROW_COUNT: usize = 1_000;

/// The search for conflicts becomes a job after this time.
const JOBLESS_TIMEOUT: Duration = Duration::from_secs(5);

impl Merge {
    /// Returns the plan and its changes, which borrow from `states`. The plan of a dry run has its
    /// outcome, and no rows.
    pub(super) async fn create_plan<'a>(
        &mut self,
        database: &'a Database,
        states: &'a mut Option<MergeStates>,
        may_adopt: bool,
    ) -> Result<(MergePlan, SideChanges<'a>)> {
        if let Some(PagePosition { target_version, source_version, .. }) = self.page.position {
            let commits = self.list_page_commits([target_version, source_version])?;
            self.page.commits.check(&commits.each_ref().map(|it| (&it.0, it.1))).await?;
        }
        let (mut opened_states, mut plan) = self.start_plan(self.get_source_version()).await?;
        let rights = self.find_row_rights();
        // An adoption replaces every table, which row rights never allow.
        let may_adopt = may_adopt && rights.is_none();
        let mut is_adopting = may_adopt && self.should_adopt(&opened_states, &plan).await?;
        let mut pinned_point = None;
        if is_adopting && !self.is_dry_run {
            // The fork point of a busy source is later than the version that was opened.
            let point = self.pin_fork_point(&plan.source.branch).await?;
            if point.version != plan.source.version {
                (opened_states, plan) = self.start_plan(Some(point.version)).await?;
                is_adopting = self.should_adopt(&opened_states, &plan).await?;
            }
            pinned_point = Some(point);
        }
        let states = &*states.insert(opened_states);
        rights.iter().try_for_each(|it| it.check_schema(&plan.target_schema, &plan.schema))?;
        let open_changes =
            |kept_side| states.open_changes(database, (&plan.schema, &plan.policy), kept_side);
        let mut side = open_changes(KeptSide::Target).await?;
        if is_adopting {
            plan.outcome.tables.extend(side.list_changed_tables().await?);
            side = open_changes(KeptSide::Source).await?;
        }
        let conflicts = self.create_conflicts(&plan, Some(side.kept_side));
        let (needs_survey, is_dry_run) = (self.needs_survey, self.is_dry_run);
        self.run_as_job_if_slow(decide_conflicts(
            &mut side,
            &mut plan,
            conflicts,
            needs_survey,
            is_dry_run,
        ))
        .await?;
        if is_dry_run {
            if let Some(rights) = &rights {
                plan.outcome.tables.iter().try_for_each(|name| rights.check_table(name))?;
            }
            return Ok((plan, side));
        }
        plan.repositories = list_repository_changes(states, is_adopting).await?;
        if !is_adopting && !plan.list_guarded_drops().is_empty() {
            side.include_deleted_rows().await?;
        }
        let (pinning, tables) =
            futures::join!(self.pin_next_base(&plan, &states.source), collect_changes(&side));
        pinning?;
        let count_bytes = |it: &AncestorUpdate| ANCESTOR_BYTES + it.incarnation.branch.len();
        let ancestor_bytes: usize = plan.ancestor_updates.iter().map(count_bytes).sum();
        match tables?.filter(|_| ancestor_bytes <= MAX_INLINE_BYTES) {
            Some(tables) => plan.tables = tables,
            None => {
                let job = self.open_large_job().await?;
                job.prepare_write(plan.write_runs(&side, job, rights.as_ref())).await?;
            }
        }
        let dependent_rows = states.base.take_dependent_rows();
        side.has_reference_guards |= !dependent_rows.is_empty();
        plan.units.extend(dependent_rows);
        if let Some(point) = pinned_point.filter(|_| is_adopting) {
            let source_schema = states.source.get_stored_schema();
            let mut adoption =
                Adoption::from_fork_point(&plan.source.branch, &point, source_schema);
            adoption.restrict_to_merge(&plan.schema);
            plan.adoption = Some(adoption);
        }
        // Row rights depend on the names of all tables, and the merge of several bases on their definitions.
        if !is_adopting && rights.is_none() && !plan.overlap.has_several_bases {
            plan.schema_scope = Some(self.create_schema_scope(states, &plan));
        }
        Ok((plan, side))
    }

    /// Returns the tables that the source has changed or the request names, and those connected to them.
    fn create_schema_scope(&self, states: &MergeStates, plan: &MergePlan) -> SchemaScope {
        let Sides { base, source, target } = states.get_schemas();
        let schemas = [target, &plan.schema, base, source];
        let mut ids = BTreeSet::from_iter(plan.tables.iter().map(|plan| plan.get_table().id));
        for table in schemas.into_iter().flat_map(Schema::list_tables) {
            let [target, result, base, source] = schemas.map(|it| it.find_table_by_id(table.id));
            // The overlap has the drops that conflict with changed rows.
            let is_merged = target != result
                || base != source
                || plan.overlap.changed.may_contain(table, None)
                || plan.units.contains_table(table.id)
                || table.find_column("repository").is_some();
            ids.extend(is_merged.then_some(table.id));
        }
        let mut names = BTreeSet::from_iter(self.resolutions.iter().map(|it| it.table.clone()));
        if let MergeSource::Branch { tables: Some(tables), .. } = &self.source {
            names.extend(tables.iter().cloned());
        }
        SchemaScope::new(ids, names, &schemas)
    }

    /// Opens the states, with `source_version` or the latest, and returns a plan that has its schema.
    #[boxed_future]
    async fn start_plan(
        &mut self,
        source_version: Option<u64>,
    ) -> Result<(MergeStates, MergePlan)> {
        let (states, mut plan) = self.open_states(source_version).await?;
        let commits = self.list_page_commits([plan.checked_version, plan.source.version])?;
        self.page.commits =
            CursorCommits::read(&commits.each_ref().map(|it| (&it.0, it.1))).await?.into();
        self.branches = MergedBranches::from_states(&states);
        self.merge_schemas(&states, &mut plan).await?;
        plan.outcome.tables = list_redefined_tables([&plan.target_schema, &plan.schema]);
        Ok((states, plan))
    }

    /// Pins the files of `source` that the target adopts. Forks of that moment share them.
    #[boxed_future]
    async fn pin_fork_point(&mut self, source: &str) -> Result<Arc<ForkPoint>> {
        let version = self.get_source_version();
        let create_pin = |branch: Branch, id: String, holder| async move {
            let pinning = branch.pin_fork_point(&id, version, holder, &FORK_ROW_KEYS, || ready(()));
            pinning.await.map(|(pin, point, ())| (pin, point))
        };
        let (pin, point) =
            self.database.create_source_pin(source, &self.options, create_pin).await?;
        self.pin = Some(pin);
        Ok(point)
    }

    /// Pins `source` if it becomes the base of the next merge, unless it has a pin already.
    async fn pin_next_base(&mut self, plan: &MergePlan, source: &State) -> Result<()> {
        if self.pin.is_some() || !plan.adds_source() {
            return Ok(());
        }
        let latest = self.get_source_version().is_none().then_some(&source.snapshot);
        let Revision { branch, version } = &plan.source;
        let create_pin = |branch: Branch, id: String, holder: PinHolder| async move {
            if let Some(snapshot) = latest {
                match branch.pin_latest_snapshot(&id, snapshot, holder.clone()).await {
                    Err(error) if error.code == ErrorCode::VersionExpired => {}
                    result => return result.map(|pin| (pin, ())),
                }
            }
            branch.create_pin_during(&id, Some(*version), None, holder, |_| ready(())).await
        };
        let (pin, ()) = self.database.create_source_pin(branch, &self.options, create_pin).await?;
        self.pin = Some(pin);
        Ok(())
    }

    /// Returns whether to apply the target's changes to the source's files, instead of the reverse.
    #[boxed_future]
    async fn should_adopt(&self, states: &MergeStates, plan: &MergePlan) -> Result<bool> {
        // The files of `main` stay its own, and a revert has no other side to take files from.
        // The target's tables and columns keep their IDs, so the source's files must have those.
        if self.options.branch == MAIN_BRANCH
            || plan.kind != CommitKind::Merge
            || states.source.schema != *states.source.get_stored_schema()
        {
            return Ok(false);
        }
        if let Some(side) = self.page.position.and_then(|position| position.kept_side) {
            return Ok(side == KeptSide::Source);
        }
        let open_changes =
            |side| states.open_changes(&self.database, (&plan.schema, &plan.policy), side);
        let source_changes = open_changes(KeptSide::Target).await?;
        has_fewer_changes(&open_changes(KeptSide::Source).await?, &source_changes).await
    }

    /// Returns an empty collection that lists the requested page of the conflicts of `plan`.
    fn create_conflicts(&self, plan: &MergePlan, kept_side: Option<KeptSide>) -> Conflicts {
        let mut page = self.page.clone();
        page.position = Some(PagePosition {
            target_version: plan.checked_version,
            source_version: plan.source.version,
            kept_side,
            offset: page.position.map_or(0, |position| position.offset),
        });
        Conflicts::with_page(Arc::clone(&plan.policy), page)
    }

    /// Runs `work`, and opens the job if it takes long, so that the caller has one to follow.
    async fn run_as_job_if_slow(&mut self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let mut work = Box::pin(work);
        if let Ok(result) = tokio::time::timeout(JOBLESS_TIMEOUT, &mut work).await {
            return result;
        }
        if self.is_dry_run_in_backup().await? {
            return work.await;
        }
        let job = self.open_large_job().await?;
        job.set_progress("find conflicts", 0, None);
        job.prepare_write(work).await
    }

    /// Opens the target and `version` of the branch `source`, and compares their ancestors.
    async fn open_sides(
        &self,
        source: &str,
        version: Option<u64>,
    ) -> Result<([State; 2], AncestryComparison)> {
        let (target, source) = futures::try_join!(
            self.database.open_requested_state(&self.options.branch, self.get_target_version()),
            self.database.open_requested_state(source, version)
        )?;
        let comparison = AncestryComparison::read(&source, slice::from_ref(&target)).await?;
        Ok(([target, source], comparison))
    }

    /// Opens the base whose ancestors are `common`, those of `target` and of `source`, which was
    /// opened as `version`. With a short retention, a collector can release it as soon as a
    /// concurrent merge has replaced it; the plan is then stale.
    async fn open_base(
        &self,
        [target, source]: [&State; 2],
        version: Option<u64>,
        common: CommonAncestors,
        translator: &mut IdTranslator,
    ) -> Result<Base> {
        let others = slice::from_ref(target);
        let base = self.database.open_base([source, target], common.clone(), translator).await;
        let is_unavailable = match &base {
            Ok(base) => base.as_ref().is_some_and(|base| !base.is_complete()),
            Err(error) => error.code == ErrorCode::VersionExpired,
        };
        if is_unavailable {
            let ([new_target, new_source], comparison) =
                self.open_sides(&source.revision.branch, version).await?;
            let (ancestry, new_ancestry) = futures::try_join!(
                TableAncestry::read(source, others, false),
                TableAncestry::read(&new_source, slice::from_ref(&new_target), false)
            )?;
            if comparison.common != common || !ancestry.has_equal_table_ancestors(&new_ancestry) {
                return Err(create_stale_plan_error("another merge changed the merge base"));
            }
        }
        base?.ok_or_else(|| {
            let (target, source) = (&target.revision.branch, &source.revision.branch);
            let message = format!("branches {target:?} and {source:?} have no common ancestor");
            Error::new(ErrorCode::Damaged, message)
        })
    }

    /// Opens the three states in the IDs of the target, and returns them with a plan that changes nothing yet.
    async fn open_states(&self, version: Option<u64>) -> Result<(MergeStates, MergePlan)> {
        let (database, branch) = (&self.database, &self.options.branch);
        let translator = &mut IdTranslator::default();
        let mut table_ancestry = TableAncestryUpdate::default();
        let (states, kind, source, ancestor_updates) = match &self.source {
            MergeSource::Branch { name, tables, .. } => {
                let ([mut target, mut source], comparison) = self.open_sides(name, version).await?;
                let (common, mut updates) = (comparison.common.clone(), comparison.into_updates());
                database.check_common_history([&target, &source]).await?;
                database.identify_ancestors(&source, &target, &mut updates).await?;
                target.translate_ids(translator);
                source.translate_ids(translator);
                let base = self.open_base([&target, &source], version, common, translator).await?;
                database.check_bases(base.list_states(), [&target, &source]).await?;
                let revision = source.revision.clone();
                let mut states = MergeStates { base, source, target };
                states.unify_added_objects(translator);
                let mut ids = tables.as_ref().map(|it| states.select_tables(it)).transpose()?;
                if let Some(rights) = self.find_row_rights() {
                    ids = states.restrict_recorded_tables(database, &rights, &updates, ids).await?;
                }
                let selection = ids.map(|ids| states.list_merged_identities(&ids));
                let (targets, is_partial) = (slice::from_ref(&states.target), selection.is_some());
                let ancestry = TableAncestry::read(&states.source, targets, is_partial).await?;
                table_ancestry = ancestry
                    .into_update([&states.source, &states.target], selection.as_deref())
                    .await?;
                let kind = if is_partial { CommitKind::PartialMerge } else { CommitKind::Merge };
                (states, kind, revision, updates)
            }
            MergeSource::Revert(version) => {
                let (mut target, mut base) = futures::try_join!(
                    database.open_state(branch, self.get_target_version()),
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
        let is_known = kind == CommitKind::Merge
            && ancestor_updates.is_empty()
            && ![branch, &source.branch].iter().any(|name| *name == MAIN_BRANCH);
        let plan = MergePlan {
            known_source: is_known.then(|| states.source.lineage.to_ancestor(&source)),
            kind,
            source,
            policy: Arc::default(),
            checked_version: states.target.revision.version,
            created_version: states.target.lineage.created_version,
            target_schema: Arc::clone(&states.target.schema),
            schema: Arc::clone(&states.target.schema),
            schema_scope: None,
            ancestor_updates,
            table_ancestry,
            adoption: None,
            tables: Vec::new(),
            repositories: Default::default(),
            runs: None,
            units: UnitHashes::default(),
            modified_rows: Vec::new(),
            overlap: Default::default(),
            outcome: MergeOutcome::default(),
        };
        Ok((states, plan))
    }

    /// A dry run also serves a caller that may only read the branch.
    fn find_row_rights(&self) -> Option<RowRights> {
        let rights = self.database.find_row_rights(&self.options.branch);
        rights.filter(|rights| !self.is_dry_run || !rights.table_patterns.is_empty())
    }

    /// Returns the version of the source that the request or its cursor names.
    fn get_source_version(&self) -> Option<u64> {
        let requested_version = match self.source {
            MergeSource::Branch { version, .. } => version,
            MergeSource::Revert(version) => Some(version),
        };
        self.page.position.map(|position| position.source_version).or(requested_version)
    }

    /// Returns the branches and versions that a page of conflicts compares.
    fn list_page_commits(&self, versions: [u64; 2]) -> Result<[(Branch, u64); 2]> {
        let target = &self.options.branch;
        let source = self.source.get_branch().unwrap_or(target);
        let database = &self.database;
        Ok([
            (database.get_branch(target)?, versions[0]),
            (database.get_branch(source)?, versions[1]),
        ])
    }

    /// Returns the version of the target whose conflicts a cursor continues.
    fn get_target_version(&self) -> Option<u64> {
        self.page.position.map(|position| position.target_version)
    }

    /// Gives `plan` its schema and its policy.
    async fn merge_schemas(&self, states: &MergeStates, plan: &mut MergePlan) -> Result<()> {
        states.check_matching(&self.database).await?;
        let schemas = states.get_schemas();
        let [source, target] = [&states.source, &states.target].map(|it| Base::State(it.clone()));
        let sides = Sides { base: &states.base, source: &source, target: &target };
        let modified_rows = find_modified_items(&self.database, sides).await?;
        let modified_items = &modified_rows.keys().copied().collect();
        let mut policy = Policy::for_tables(self.on_conflict, &self.resolutions, schemas)?;
        let mut schema_policy = policy.extend_to_pairs(schemas);
        let tables = [schemas.source, schemas.target].into_iter().flat_map(Schema::list_tables);
        let tables = tables.filter(|table| states.base.is_definition_unverified(table.id));
        schema_policy.unverified_tables.extend(tables.map(|table| table.name.clone()));
        plan.policy = Arc::new(schema_policy);
        let conflicts = &mut self.create_conflicts(plan, None);
        let schema = SchemaMerger { schemas, modified_items, conflicts }.merge();
        conflicts.check()?;
        plan.overlap = states.base.find_schema_overlap(schemas, &schema, modified_items);
        plan.overlap.has_schema_conflict = conflicts.resolved_count > 0;
        policy.add_rows(&self.resolutions, schemas, &schema)?;
        (plan.schema, plan.policy) = (Arc::new(schema), Arc::new(policy));
        plan.outcome.resolved_count = conflicts.resolved_count;
        plan.record_resolved_drops(schemas.base, modified_rows);
        Ok(())
    }
}

/// Makes the decisions of `side`, and fails if it meets a conflict that the policy leaves open.
async fn decide_conflicts(
    side: &mut SideChanges<'_>,
    plan: &mut MergePlan,
    mut conflicts: Conflicts,
    needs_survey: bool,
    is_dry_run: bool,
) -> Result<()> {
    plan.units.extend(side.decide_units(&mut conflicts).await?);
    let unit_count = conflicts.resolved_count;
    let may_override_rows = unit_count > 0 && plan.policy.has_owned_row_rules();
    if !(needs_survey || is_dry_run || may_override_rows || conflicts.has_unresolved()) {
        plan.outcome.resolved_count += unit_count;
        return Ok(());
    }
    let survey = side.run_survey(&mut conflicts).await?;
    conflicts.check()?;
    side.has_reference_guards = !survey.guards.is_empty();
    plan.units.extend(survey.guards);
    if is_dry_run {
        plan.outcome.tables.extend(survey.changed_tables);
        plan.outcome.resolved_count += conflicts.resolved_count;
    } else {
        // The conflicts of single rows are counted when they are merged.
        plan.outcome.resolved_count += unit_count + survey.resolved_reference_count;
    }
    Ok(())
}

/// Compares the records of the applied side, which is the target if it `is_adopting`, with the base's.
#[boxed_future]
async fn list_repository_changes(
    MergeStates { base, source, target }: &MergeStates,
    is_adopting: bool,
) -> Result<RepositoryChanges> {
    let (side, mut changes) =
        (if is_adopting { target } else { source }, RepositoryChanges::default());
    for table in side.schema.list_tables() {
        if table.find_column("repository").is_some() && !source.is_table_omitted(table.id) {
            let old_records = match base.get_table_base(table.id).list_states().first() {
                Some(state) => state.read_repositories(table.id).await?,
                None => Default::default(),
            };
            changes
                .append_changes(side.read_repositories(table.id).await?.list_changes(old_records));
        }
    }
    Ok(changes)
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
    let kept_byte_count = &AtomicUsize::new(0);
    let is_too_large = || {
        exceeds_inline_limit(row_count.load(Relaxed), byte_count.load(Relaxed))
            || kept_byte_count.load(Relaxed) > MAX_INLINE_KEPT_BYTES
            || side.has_unlisted_units
    };
    let collect_table = |position: usize| async move {
        let mut plan = side.tables[position].clone();
        let mut pages = side.open_pages(&side.tables[position]).await?;
        while !is_too_large()
            && let Some(changes) = pages.read_page(PAGE_KEY_COUNT).await?
        {
            row_count.fetch_add(changes.len(), Relaxed);
            byte_count.fetch_add(
                changes.iter().map(|(key, change)| key.len() + change.count_bytes()).sum(),
                Relaxed,
            );
            let keys = Vec::from_iter(changes.iter().map(|(key, _)| key.clone()));
            let batches = measure_batches(&keys, &[(side.kept, plan.get_table().id)]).await?;
            kept_byte_count.fetch_add(batches.iter().map(|batch| batch.1).sum(), Relaxed);
            plan.changes.extend(changes);
        }
        Ok(plan)
    };
    let mut tables =
        zograph_graph::run_concurrently((0..side.tables.len()).map(collect_table)).await?;
    tables.retain(|plan| plan.is_rewrite || !plan.changes.is_empty());
    Ok((!is_too_large()).then_some(tables))
}

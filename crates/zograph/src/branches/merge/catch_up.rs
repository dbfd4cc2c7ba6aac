//! The [`RebasePolicy`] of merges: it brings a plan up to date with later commits of the target.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result, Snapshot, Transaction};
use zograph_graph::{Schema, TableId, run_sorted_lookups};

use super::{
    apply::{MergePlan, create_changed_table_error, create_stale_plan_error},
    changes::{Change, KeptSide, SideChanges, TablePlan},
    conflicts::{Conflicts, has_conflict_list},
    decisions::{RowId, Winner},
    units::UnitChanges,
};
use crate::CommitKind;
use crate::branches::{Payload, candidates::split_keys, lineage::LINEAGE_TREE, state::State};
use crate::rebase::{
    ChangeSet, ConcurrentChanges, ConflictKeyBuilder, KeyPart, KeyRule, KeySet, RebasePolicy,
    WriteKind, hash_key,
};

/// If the concurrently changed units have more rows in one table, the merge is planned again.
const MAX_REDECIDED_ROW_COUNT: usize = 20_000;
/// A plan with more new ancestors depends on the whole lineage, so that its payload has each only once.
const MAX_LISTED_ANCESTOR_COUNT: usize = 1_000;
/// The most bytes of changes in the plan of an inline merge, and of a job: three quarters of the
/// limits of their payloads.
const MAX_INLINE_CHANGE_BYTES: usize = 12 << 20;
const MAX_JOB_CHANGE_BYTES: usize = 48 << 20;

/// A plan in the process that has made it.
pub(super) struct MergeRebase<'a> {
    pub(super) plan: MergePlan,
    pub(super) side: SideChanges<'a>,
    /// Catching up has failed, so the committer has not looked for a replay of the write ID.
    pub(super) has_failed: bool,
}

#[async_trait]
impl RebasePolicy for MergeRebase<'_> {
    fn add_conflict_keys(&self, _schema: &Schema, keys: &mut ConflictKeyBuilder) {
        // An adopting plan is stale after any commit.
        if self.side.kept_side == KeptSide::Target {
            self.plan.add_target_keys(keys);
            self.plan.add_row_keys(keys);
            self.plan.add_unit_keys(keys);
            self.plan.add_drop_keys(keys);
        }
    }

    async fn resolve_changes(&mut self, changes: &Arc<ConcurrentChanges>) -> Result<()> {
        let result = self.plan.catch_up(&mut self.side, changes).await;
        self.has_failed = result.is_err();
        result
    }

    fn encode_payload(&self, change_set: ChangeSet) -> Bytes {
        Payload::Merge(change_set, Box::new(self.plan.clone())).encode()
    }

    fn can_catch_up(&self, refusal: &Error) -> bool {
        self.side.kept_side == KeptSide::Target
            && refusal.code != ErrorCode::LimitExceeded
            && !has_conflict_list(refusal)
    }
}

impl MergePlan {
    /// Adds the writes of the schema and the ancestors that [`Self::check_target`] compares.
    fn add_target_keys(&self, keys: &mut ConflictKeyBuilder) {
        let (tree, key) = Schema::ROW_KEY;
        match self.schema_scope.clone() {
            Some(scope) => keys.add_rule(tree, WriteKind::Any, KeyRule::Schema(scope)),
            None => keys.add_exact_keys(tree, [key].into()),
        }
        if self.ancestor_updates.len() > MAX_LISTED_ANCESTOR_COUNT {
            return keys.add_whole_tree(LINEAGE_TREE);
        }
        let ancestors = self.ancestor_updates.iter().map(|it| it.incarnation.encode_key());
        let lineage_keys = ancestors.chain(self.table_ancestry.list_expected_keys());
        keys.add_exact_keys(LINEAGE_TREE, lineage_keys.collect());
    }

    /// Adds the writes of the merged rows, and those that can break a constraint together with them.
    fn add_row_keys(&self, keys: &mut ConflictKeyBuilder) {
        for plan in &self.tables {
            let (table, set) = (&plan.merger.result, KeySet::Written(plan.get_table().id));
            keys.add_members(table, WriteKind::Any, KeyPart::Key, set);
            keys.add_key_hashes(set, plan.changes.keys().map(|key| hash_key(key)));
            let rows = plan.changes.iter().map(|(key, change)| {
                let value = change.value.as_deref();
                (&key[..], value.filter(|_| change.winner != Some(Winner::Neither)))
            });
            keys.add_dangling_references(&self.schema, table, rows);
            if plan.is_rewrite {
                keys.add_whole_tree(table.get_primary_tree());
            }
            if let Some(runs) = &self.runs {
                let runs = runs.trees.get(&table.get_primary_tree()).map_or(&[][..], Vec::as_slice);
                keys.add_referenced_nodes(table, runs, WriteKind::Deletion);
                keys.add_references_to_deleted_nodes(&self.schema, table.id, runs);
            }
        }
        if let Some(runs) = &self.runs {
            keys.add_prefixed_run_keys(KeySet::Written, &runs.changes);
        }
    }

    async fn catch_up(
        &mut self,
        side: &mut SideChanges<'_>,
        changes: &ConcurrentChanges,
    ) -> Result<()> {
        let mut transaction = Transaction::read_only(changes.latest.clone());
        self.check_target(&transaction).await?;
        let units = self.list_changed_units(changes, &transaction).await?;
        let deleted_rows = self.check_drops(changes, &transaction).await?;
        let rows = self.list_concurrent_rows(changes, &transaction).await?;
        if units.is_empty() && rows.iter().chain(&deleted_rows).all(|(_, keys)| keys.is_empty()) {
            return Ok(());
        }
        self.add_deleted_rows(side, &deleted_rows).await?;
        self.add_concurrent_changes(&changes.latest, &rows).await?;
        self.check_change_bytes()?;
        self.redecide_units(side, [changes.get_base()?, &changes.latest], &units).await?;
        self.apply_changes(&mut transaction, &rows).await.map(drop)
    }

    /// Fails as a stale plan if its changes may exceed a payload. The next plan writes them as runs.
    fn check_change_bytes(&self) -> Result<()> {
        let changes = self.tables.iter().flat_map(|plan| &plan.changes);
        let byte_count: usize = changes.map(|(key, change)| key.len() + change.count_bytes()).sum();
        let limit =
            if self.runs.is_some() { MAX_JOB_CHANGE_BYTES } else { MAX_INLINE_CHANGE_BYTES };
        if byte_count > limit {
            return Err(create_stale_plan_error("commits changed many of the merged rows"));
        }
        Ok(())
    }

    /// Decides `units` again, which commits have changed between the two `snapshots` of the target.
    /// Fails as a stale plan if that takes more than their own rows.
    async fn redecide_units(
        &mut self,
        side: &mut SideChanges<'_>,
        snapshots: [&Snapshot; 2],
        units: &BTreeSet<RowId>,
    ) -> Result<()> {
        let Some((first_id, _)) = units.first() else { return Ok(()) };
        // The source of a partial merge has the omitted tables of the target's earlier version.
        if self.kind == CommitKind::PartialMerge
            || side.has_reference_guards
            || self.policy.has_owned_row_rules()
        {
            return Err(create_changed_table_error(self.schema.get_table_by_id(*first_id)?));
        }
        let [checked, latest] = snapshots.map(|snapshot| side.kept.with_snapshot(snapshot.clone()));
        let (tables, mut latest_side) = (side.tables.clone(), side.with_kept_state(&latest));
        let mut changed_rows = Vec::new();
        for owners in &tables {
            let id = owners.get_table().id;
            let keys = Vec::from_iter(units.iter().filter(|it| it.0 == id).map(|it| it.1.clone()));
            if !keys.is_empty() {
                let rows = self.redecide_owners(&mut latest_side, &checked, owners, keys);
                changed_rows.extend(rows.await?);
            }
        }
        for (id, keys) in changed_rows {
            if let Some(plan) = latest_side.find_plan(id) {
                self.replace_changes(&latest_side, plan, &keys).await?;
            }
        }
        side.decisions = latest_side.decisions;
        Ok(())
    }

    /// Updates the decisions of `side` about the sorted `keys` of `owners`. Returns the rows that
    /// the old or the new decisions cover, by table.
    async fn redecide_owners(
        &mut self,
        side: &mut SideChanges<'_>,
        checked: &State,
        owners: &TablePlan,
        keys: Vec<Bytes>,
    ) -> Result<Vec<(TableId, Vec<Bytes>)>> {
        let (id, mut rows) = (owners.get_table().id, Vec::new());
        let mut units = BTreeMap::from_iter(keys.iter().map(|key| (key, UnitChanges::default())));
        for plan in
            side.tables.iter().filter(|it| it.get_table().owner.is_some_and(|it| it.table == id))
        {
            let table = plan.get_table();
            let mut row_keys = Vec::new();
            for (state, _) in side.list_table_states(plan).into_iter().chain([(checked, table.id)])
            {
                if plan.is_rewrite
                    || state.find_table(table.id).is_some_and(|it| it.owner != table.owner)
                {
                    return Err(create_changed_table_error(table));
                }
                row_keys.extend(state.list_owned_keys(table.id, &keys).await?);
            }
            row_keys.sort_unstable();
            row_keys.dedup();
            if row_keys.len().max(keys.len()) > MAX_REDECIDED_ROW_COUNT {
                return Err(create_changed_table_error(table));
            }
            for row in side.inspect_rows(plan, &row_keys).await? {
                for owner in row.list_owners() {
                    if let Some(unit) = units.get_mut(owner) {
                        unit.add_row(&row, owner, plan.is_on_both_sides());
                    }
                }
            }
            rows.push((table.id, row_keys));
        }
        let mut conflicts = Conflicts::with_policy(self.policy.clone());
        for (key, owner) in keys.iter().zip(side.inspect_rows(owners, &keys).await?) {
            let winner = units[key].decide(owners, key, &owner, &mut conflicts);
            let was_decided = side.decisions.units.remove(id, key).is_some();
            self.outcome.resolved_count -= u64::from(was_decided);
            if let Some(winner) = winner {
                side.decisions.units.insert(id, key.clone(), winner);
            }
            let guards_values =
                winner.is_some() || units[key].conflicts_with_inserted_owner(&owner);
            self.units.insert_unit(id, key, guards_values);
        }
        conflicts.check_partial()?;
        self.outcome.resolved_count += conflicts.resolved_count;
        rows.push((id, keys));
        Ok(rows)
    }

    /// Gives the sorted `keys` of the table of `plan` the changes that `side` has for them now.
    async fn replace_changes(
        &mut self,
        side: &SideChanges<'_>,
        plan: &TablePlan,
        keys: &[Bytes],
    ) -> Result<()> {
        let id = plan.get_table().id;
        for keys in split_keys(keys, &side.list_table_states(plan)).await? {
            let read_row = |index: usize| {
                let (change, kept) =
                    (side.read_change(plan, &keys[index]), side.kept.get_value(id, &keys[index]));
                futures::future::try_join(change, kept)
            };
            let rows = run_sorted_lookups(keys.len(), read_row).await?;
            let earlier_changes = self.find_changes(&side.kept.snapshot, id, keys).await?;
            for ((key, (change, kept)), earlier) in keys.iter().zip(rows).zip(earlier_changes) {
                let Change { resolved_count, is_identical, .. } = match earlier {
                    Some(earlier) if earlier.winner != change.winner => earlier,
                    None if change.replaces_row(plan.kept_side, kept.as_ref()) => Change::ABSENT,
                    _ => continue,
                };
                let change = Change { resolved_count, is_identical, ..change };
                self.insert_change(plan, key.clone(), change);
            }
            self.check_change_bytes()?;
        }
        Ok(())
    }
}

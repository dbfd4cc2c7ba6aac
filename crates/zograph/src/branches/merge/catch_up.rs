//! Brings a plan up to date with the commits that the target has taken since it was made, so that
//! little is left to the committer.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use zograph_commit::{Branch, Error, Result, Snapshot, Transaction};
use zograph_graph::{TableId, TableSchema, run_sorted_lookups};

use super::{
    apply::{MergePlan, create_changed_table_error, create_stale_plan_error},
    changes::{Change, SideChanges, TablePlan},
    conflicts::Conflicts,
    decisions::RowId,
    units::UnitChanges,
};
use crate::branches::{candidates::split_keys, state::State};

/// The most concurrently written rows that are left to the committer to revalidate.
const MAX_UNCHECKED_ROW_COUNT: usize = 2_000;
/// Bounds the revalidation if the target is written faster than the job can follow.
const MAX_ROUND_COUNT: usize = 8;
/// If the concurrently changed units have more rows in one table, the merge is planned again.
const MAX_REDECIDED_ROW_COUNT: usize = 20_000;
/// The most bytes of changes in the plan of an inline merge, and of a job: three quarters of the
/// limits of their payloads.
const MAX_INLINE_CHANGE_BYTES: usize = 12 << 20;
const MAX_JOB_CHANGE_BYTES: usize = 48 << 20;
/// The key in the details of [`request_catch_up`].
const CATCH_UP_KEY: &str = "needs_catch_up";

/// Creates the committer's refusal of a plan that [`MergePlan::catch_up`] may repair.
pub(super) fn request_catch_up(table: &TableSchema) -> Error {
    create_changed_table_error(table).with_details(serde_json::json!({ CATCH_UP_KEY: true }))
}

pub(super) fn needs_catch_up(error: &Error) -> bool {
    error.needs_new_plan() && error.get_details()[CATCH_UP_KEY] == true
}

impl MergePlan {
    /// Revalidates the commits that `branch` has taken since `checked`, the snapshot of
    /// `checked_version`, until few remain.
    pub(super) async fn catch_up(
        &mut self,
        branch: &Branch,
        side: &mut SideChanges<'_>,
        checked: &mut Snapshot,
    ) -> Result<()> {
        for round in 0..MAX_ROUND_COUNT {
            let mut transaction = Transaction::read_only(branch.get_snapshot(None).await?);
            let latest = transaction.snapshot().clone();
            self.check_target(&transaction).await?;
            let units = self.list_changed_units(&transaction, Some(checked)).await?;
            let deleted_rows = self.check_drops(&transaction, Some(checked)).await?;
            let rows = self.list_concurrent_rows(&transaction).await?;
            // The committer can check drops and owners only against a version after its last
            // checkpoint.
            let must_advance = round == 0 && latest.version() > self.checked_version;
            let row_count: usize = rows.iter().map(|(_, keys)| keys.len()).sum();
            if row_count <= MAX_UNCHECKED_ROW_COUNT && units.is_empty() && !must_advance {
                break;
            }
            self.add_deleted_rows(side, &deleted_rows).await?;
            self.add_concurrent_changes(&latest, &rows).await?;
            self.check_change_bytes()?;
            self.redecide_units(side, [checked, &latest], &units).await?;
            self.apply_changes(&mut transaction, &rows).await?;
            self.checked_version = latest.version();
            *checked = latest;
        }
        Ok(())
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
        if side.has_reference_guards || self.policy.has_owned_row_rules() {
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
            self.units.insert_unit(id, key, winner);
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

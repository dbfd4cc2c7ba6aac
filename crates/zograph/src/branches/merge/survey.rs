//! A read-only pass over a whole merge that counts every conflict and resolves dangling references.
//!
//! A dry run is a survey. A merge runs one only after it has met a conflict, so a clean merge reads
//! its rows once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::TryFutureExt;
use zograph_commit::Result;
use zograph_graph::{Direction, TableId, TableSchema, run_concurrently, run_sorted_lookups};
use zograph_table::{KeyRange, ScanOptions};

use super::{
    changes::{MergeInput, SideChanges, TablePlan},
    conflicts::{Conflicts, Sides},
    decisions::{Decisions, Winner},
    rows::RowState,
};
use crate::branches::{ConflictKind, OnConflict, PAGE_KEY_COUNT, candidates::split_keys};

/// A row of the result that needs a node: an endpoint, or its owner.
#[derive(Clone)]
struct Reference<'a> {
    plan: &'a TablePlan,
    key: Bytes,
    /// The position of the column that holds the node's key.
    column: usize,
    node_plan: &'a TablePlan,
    node_key: Bytes,
}

impl Reference<'_> {
    fn is_ownership(&self) -> bool {
        let table = self.plan.get_table();
        table.find_owner_column() == Some(self.column)
            && table.owner.is_some_and(|owner| owner.table == self.node_plan.get_table().id)
    }
}

/// One pass over the changes, under the decisions of the earlier passes.
struct Pass<'a> {
    side: &'a SideChanges<'a>,
    /// The units that earlier passes have decided. None is decided twice, so the passes end.
    fixed_units: &'a BTreeSet<(TableId, Bytes)>,
    row_conflicts: Conflicts,
    reference_conflicts: Conflicts,
    decisions: Decisions,
    guarded_units: Vec<(TableId, Bytes)>,
    changed_tables: Vec<String>,
}

impl SideChanges<'_> {
    /// Adds the conflicts of all rows to `conflicts`, and returns the names of the changed tables.
    /// Dangling references are examined only if no other conflict remains, because they depend on
    /// how those are resolved.
    pub(super) async fn run_survey(&mut self, conflicts: &mut Conflicts) -> Result<Survey> {
        let (mut fixed_units, mut resolved_count) = (BTreeSet::new(), 0);
        let mut guarded_units = Vec::new();
        loop {
            let mut pass = Pass {
                side: self,
                fixed_units: &fixed_units,
                row_conflicts: conflicts.clone(),
                reference_conflicts: conflicts.create_empty(),
                decisions: Decisions::default(),
                guarded_units: Vec::new(),
                changed_tables: Vec::new(),
            };
            for plan in &pass.side.tables {
                pass.examine_table(plan).await?;
            }
            guarded_units.append(&mut pass.guarded_units);
            let Pass { row_conflicts, reference_conflicts, decisions, changed_tables, .. } = pass;
            resolved_count += reference_conflicts.resolved_count;
            if row_conflicts.has_unresolved() || decisions.is_empty() {
                let row_resolved_count = row_conflicts.resolved_count;
                *conflicts = if row_conflicts.has_unresolved() {
                    row_conflicts
                } else {
                    reference_conflicts
                };
                conflicts.resolved_count = row_resolved_count + resolved_count;
                return Ok(Survey {
                    changed_tables,
                    resolved_reference_count: resolved_count,
                    guarded_units,
                });
            }
            for (table, key, winner) in decisions.units.list_entries() {
                fixed_units.insert((table, key.clone()));
                self.decisions.units.insert(table, key.clone(), winner);
            }
            for (table, key, winner) in decisions.rows.list_entries() {
                self.decisions.rows.insert(table, key.clone(), winner);
            }
        }
    }

    fn find_plan(&self, id: TableId) -> Option<&TablePlan> {
        self.tables.iter().find(|plan| plan.get_table().id == id)
    }

    /// Returns the row `key` of the result, and whether the merge writes it.
    async fn read_merged_row(
        &self,
        plan: &TablePlan,
        key: &Bytes,
    ) -> Result<(Option<Bytes>, bool)> {
        let (change, kept) = futures::try_join!(
            self.read_change(plan, key),
            self.kept.get_value(plan.get_table().id, key)
        )?;
        if change.keeps_row() && !plan.is_rewrite {
            return Ok((kept, false));
        }
        let conflicts = &mut Conflicts::with_policy(self.policy.clone());
        plan.merge_change(key, &change, kept.as_deref(), conflicts)
    }
}

/// What a survey has found, besides its conflicts.
pub(super) struct Survey {
    pub(super) changed_tables: Vec<String>,
    pub(super) resolved_reference_count: u64,
    /// Both ends of each dangling reference, or their owners. A commit that changes one of them may
    /// make its resolution wrong.
    pub(super) guarded_units: Vec<(TableId, Bytes)>,
}

impl<'a> Pass<'a> {
    async fn examine_table(&mut self, plan: &'a TablePlan) -> Result<()> {
        let (side, table, mut is_table_changed) = (self.side, plan.get_table(), false);
        let mut pages = side.open_pages(plan).await?;
        while let Some(rows) = pages.read_rows().await? {
            let (mut references, mut deleted_keys) = (Vec::new(), Vec::new());
            for MergeInput { key, change, kept } in rows {
                let (value, is_changed) =
                    plan.merge_change(&key, &change, kept.as_deref(), &mut self.row_conflicts)?;
                is_table_changed |= is_changed;
                match value.filter(|_| is_changed) {
                    Some(value) => {
                        // An indexed value may exceed its limit.
                        table.visit_tree_writes(
                            key.clone(),
                            None,
                            Some(value.clone()),
                            |_, _, _| {},
                        )?;
                        self.list_references(plan, &key, &value, &mut references)?;
                    }
                    None if is_changed && !table.is_edge() => deleted_keys.push(key),
                    None => {}
                }
            }
            if !self.row_conflicts.has_unresolved() {
                self.check_references(references).await?;
                self.check_deleted_nodes(plan, deleted_keys).await?;
            }
        }
        self.changed_tables.extend(is_table_changed.then(|| table.name.clone()));
        Ok(())
    }

    fn list_references(
        &self,
        plan: &'a TablePlan,
        key: &Bytes,
        value: &[u8],
        references: &mut Vec<Reference<'a>>,
    ) -> Result<()> {
        let (table, mut nodes) = (plan.get_table(), Vec::new());
        if let Some(endpoints) = table.endpoints {
            let [from, to, _] = table.split_edge_key(Direction::Outgoing, key)?;
            nodes.extend([
                (0, endpoints.from, key.slice_ref(from)),
                (1, endpoints.to, key.slice_ref(to)),
            ]);
        }
        if let Some((owner, column)) = table.owner.zip(table.find_owner_column())
            && table.needs_owner_check()
        {
            nodes
                .extend(table.extract_owner_key(key, value)?.map(|key| (column, owner.table, key)));
        }
        references.extend(nodes.into_iter().filter_map(|(column, id, node_key)| {
            Some(Reference {
                plan,
                key: key.clone(),
                column,
                node_plan: self.side.find_plan(id)?,
                node_key,
            })
        }));
        Ok(())
    }

    /// Resolves those of the `references` of written rows whose nodes the result lacks.
    async fn check_references(&mut self, references: Vec<Reference<'a>>) -> Result<()> {
        let identify = |it: &Reference<'_>| (it.node_plan.get_table().id, it.node_key.clone());
        let nodes: BTreeMap<_, _> =
            references.iter().map(|it| (identify(it), it.node_plan)).collect();
        let (nodes, side) = (Vec::from_iter(nodes), self.side);
        let is_missing = |index: usize| {
            side.read_merged_row(nodes[index].1, &nodes[index].0.1).map_ok(|row| row.0.is_none())
        };
        let flags = run_sorted_lookups(nodes.len(), is_missing).await?;
        let missing = nodes.iter().zip(flags).filter(|(_, is_missing)| *is_missing);
        let missing: BTreeSet<_> = missing.map(|((node, _), _)| node).collect();
        let dangling = references.into_iter().filter(|it| missing.contains(&identify(it)));
        self.resolve_references(dangling.collect()).await
    }

    /// Resolves the references that the kept side has to the deleted nodes `keys` of `node_plan`.
    async fn check_deleted_nodes(
        &mut self,
        node_plan: &'a TablePlan,
        mut keys: Vec<Bytes>,
    ) -> Result<()> {
        let (side, id) = (self.side, node_plan.get_table().id);
        keys.sort_unstable();
        for plan in side.tables.iter().filter(|_| !keys.is_empty()) {
            let table = plan.get_table();
            let Some(stored) = side.kept.find_stored_table(table.id) else { continue };
            for (column, direction) in
                [Direction::Outgoing, Direction::Incoming].into_iter().enumerate()
            {
                if table.endpoints.is_some_and(|nodes| nodes.get_origin(direction) == id) {
                    self.check_edges([plan, node_plan], stored, (column, direction), &keys).await?;
                }
            }
            // A kept table that does not declare its owners is rewritten, which checks every row.
            let is_owned = table.owner.is_some_and(|owner| owner.table == id);
            if is_owned && table.needs_owner_check() && !plan.is_rewrite {
                let mut owned_keys = side.kept.list_owned_keys(table.id, &keys).await?;
                owned_keys.sort_unstable();
                let batches = split_keys(&owned_keys, &side.list_table_states(plan)).await?;
                let pages: Vec<_> =
                    batches.iter().flat_map(|it| it.chunks(PAGE_KEY_COUNT)).collect();
                for row_keys in pages {
                    let mut references = Vec::new();
                    for (key, value) in self.list_unchanged_rows(plan, row_keys).await? {
                        self.list_references(plan, &key, &value, &mut references)?;
                    }
                    references.retain(Reference::is_ownership);
                    self.resolve_references(references).await?;
                }
            }
        }
        Ok(())
    }

    async fn check_edges(
        &mut self,
        [plan, node_plan]: [&'a TablePlan; 2],
        stored: &TableSchema,
        (column, direction): (usize, Direction),
        node_keys: &[Bytes],
    ) -> Result<()> {
        let snapshot = &self.side.kept.snapshot;
        for node_keys in node_keys.chunks(PAGE_KEY_COUNT) {
            let read_first_page = |index: usize| async move {
                let range = KeyRange::with_prefix(&node_keys[index]);
                let mut scanner =
                    snapshot.scan(stored.get_tree(direction), range, ScanOptions::default());
                Ok((scanner.next_page(1).await?, scanner))
            };
            let scans = run_concurrently((0..node_keys.len()).map(read_first_page)).await?;
            for (node_key, (mut entries, mut scanner)) in node_keys.iter().zip(scans) {
                while !entries.is_empty() {
                    let order = zograph_graph::SortOrder::Key(direction);
                    let keys = entries.iter().map(|entry| order.to_primary_key(stored, &entry.key));
                    let rows =
                        self.list_unchanged_rows(plan, &keys.collect::<Result<Vec<_>>>()?).await?;
                    let references = rows.into_iter().map(|(key, _)| Reference {
                        plan,
                        key,
                        column,
                        node_plan,
                        node_key: node_key.clone(),
                    });
                    self.resolve_references(references.collect()).await?;
                    entries = scanner.next_batch(PAGE_KEY_COUNT).await?;
                }
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns those of the kept side's rows `keys` that the merge neither writes nor deletes.
    async fn list_unchanged_rows(
        &self,
        plan: &TablePlan,
        keys: &[Bytes],
    ) -> Result<Vec<(Bytes, Bytes)>> {
        let read_row = |index: usize| self.side.read_merged_row(plan, &keys[index]);
        let rows = keys.iter().zip(run_sorted_lookups(keys.len(), read_row).await?);
        Ok(rows
            .filter_map(|(key, (value, is_changed))| {
                Some((key.clone(), value.filter(|_| !is_changed)?))
            })
            .collect())
    }

    async fn resolve_references(&mut self, references: Vec<Reference<'a>>) -> Result<()> {
        let side = self.side;
        let inspect = |plan, key| async move {
            side.inspect_row(plan, key, &side.read_change(plan, key).await?).await
        };
        for references in references.chunks(PAGE_KEY_COUNT) {
            let inspect_both = |index: usize| {
                let Reference { plan, key, node_plan, node_key, .. } = &references[index];
                futures::future::try_join(inspect(*plan, key), inspect(*node_plan, node_key))
            };
            let states = run_concurrently((0..references.len()).map(inspect_both)).await?;
            for (reference, (row, node)) in references.iter().zip(states) {
                self.resolve_reference(reference, &row, &node)?;
            }
        }
        Ok(())
    }

    /// Returns the unit that the row `key` belongs to on the side `winner`, or else on the other.
    fn find_unit(
        &self,
        plan: &TablePlan,
        key: &Bytes,
        row: &RowState,
        winner: Winner,
    ) -> Option<(TableId, Bytes)> {
        let table = plan.get_table();
        let Some(owner) = table.owner else {
            let is_owner =
                |other: &TablePlan| other.get_table().owner.is_some_and(|it| it.table == table.id);
            return self.side.tables.iter().any(is_owner).then(|| (table.id, key.clone()));
        };
        let Sides { source, target, .. } = row.owners.clone();
        let key = if winner == Winner::Source { source.or(target) } else { target.or(source) };
        Some((owner.table, key.filter(|_| plan.is_on_both_sides())?))
    }

    /// Decides between restoring the node of `reference` and deleting its row.
    fn resolve_reference(
        &mut self,
        reference: &Reference<'_>,
        row: &RowState,
        node: &RowState,
    ) -> Result<()> {
        let Reference { plan, key, column, node_plan, node_key } = reference;
        let (table, node_table) = (plan.get_table(), node_plan.get_table());
        for (plan, key, state) in [(node_plan, node_key, node), (plan, key, row)] {
            let unit = self.find_unit(plan, key, state, Winner::Target);
            self.guarded_units.push(unit.unwrap_or_else(|| (plan.get_table().id, key.clone())));
        }
        if reference.is_ownership() && node.exists.base {
            // The owner was deleted on a side that did not declare the ownership.
            self.decisions.rows.insert(table.id, key.clone(), Winner::Neither);
            return Ok(());
        }
        let mut subjects = Vec::new();
        for (plan, key, state) in [(node_plan, node_key, node), (plan, key, row)] {
            subjects.push((plan.get_table(), plan.get_table().describe_key(key)?));
            let unit = self.find_unit(plan, key, state, Winner::Source);
            if let Some((owners, key)) =
                unit.and_then(|(id, key)| Some((self.side.find_plan(id)?, key)))
            {
                subjects.push((owners.get_table(), owners.get_table().describe_key(&key)?));
            }
        }
        let subjects =
            Vec::from_iter(subjects.iter().map(|(table, key)| (&*table.name, Some(key))));
        let resolution: OnConflict = self.side.policy.select_side(&subjects);
        let Some(winner) = Winner::from_resolution(resolution) else {
            let (role, name) = (&table.columns[*column].name, &node_table.name);
            let reason = format!(
                "has no `{role}` node {} in table {name:?}",
                node_table.describe_key(node_key)?
            );
            let describe = || {
                plan.merger.describe_rows(ConflictKind::Constraint, key, row.rows.clone(), &reason)
            };
            self.reference_conflicts.report(describe);
            return Ok(());
        };
        self.reference_conflicts.resolved_count += 1;
        let has_row = |state: &RowState| {
            if winner == Winner::Source { state.exists.source } else { state.exists.target }
        };
        // The first of these that earlier passes have left open ends the dangling reference.
        let options = [(has_row(node), node_plan, node_key, node), (!has_row(row), plan, key, row)];
        for (_, plan, key, state) in options.into_iter().filter(|option| option.0) {
            let (id, unit) = (plan.get_table().id, self.find_unit(plan, key, state, winner));
            if self.side.decisions.rows.get(id, key).is_some() {
                continue;
            }
            let (winners, id, key) = match unit {
                Some(unit) if self.fixed_units.contains(&unit) => continue,
                Some((id, key)) => (&mut self.decisions.units, id, key),
                None => (&mut self.decisions.rows, id, key.clone()),
            };
            if winners.get(id, &key).is_none() {
                winners.insert(id, key, winner);
            }
            return Ok(());
        }
        self.decisions.rows.insert(table.id, key.clone(), Winner::Neither);
        Ok(())
    }
}

//! A read-only pass over a whole merge that counts every conflict and resolves dangling references.
//!
//! A dry run is a survey. A merge runs one only after it has met a conflict, so a clean merge reads
//! its rows once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::TryFutureExt;
use zograph_commit::Result;
use zograph_graph::{Direction, TableSchema, run_concurrently, run_sorted_lookups};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions};

use super::{
    changes::{MergeInput, MergedRow, SideChanges, TablePlan},
    conflicts::Conflicts,
    references::{Reference, ReferenceResolver},
    units::UnitHashes,
};
use crate::branches::{PAGE_KEY_COUNT, candidates::split_keys};

/// One pass over the changes, under the decisions of the earlier passes.
struct Pass<'a> {
    side: &'a SideChanges<'a>,
    resolver: &'a mut ReferenceResolver,
    row_conflicts: Conflicts,
    reference_conflicts: Conflicts,
    changed_tables: Vec<String>,
}

impl SideChanges<'_> {
    /// Adds the conflicts of all rows to `conflicts`, and returns the names of the changed tables.
    /// Dangling references are examined only if no other conflict remains, because they depend on
    /// how those are resolved.
    #[boxed_future]
    pub(super) async fn run_survey(&mut self, conflicts: &mut Conflicts) -> Result<Survey> {
        let mut resolver = ReferenceResolver::default();
        resolver.claim_resolved_rows(self).await?;
        loop {
            let mut pass = Pass {
                side: self,
                resolver: &mut resolver,
                row_conflicts: conflicts.clone(),
                reference_conflicts: conflicts.create_empty(),
                changed_tables: Vec::new(),
            };
            for plan in &pass.side.tables {
                pass.examine_table(plan).await?;
            }
            let Pass { row_conflicts, reference_conflicts, changed_tables, .. } = pass;
            if !row_conflicts.has_unresolved() && resolver.finish_pass(&mut self.decisions) {
                continue;
            }
            let resolved_reference_count = resolver.count_resolved_references();
            let resolved_count = row_conflicts.resolved_count + resolved_reference_count;
            *conflicts =
                if row_conflicts.has_unresolved() { row_conflicts } else { reference_conflicts };
            conflicts.resolved_count = resolved_count;
            if !conflicts.has_unresolved() {
                self.report_overridden_rows(conflicts).await?;
                resolver.guard_replaced_rows(self).await?;
            }
            return Ok(Survey {
                changed_tables,
                resolved_reference_count,
                guards: resolver.guards,
            });
        }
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
        let row = plan.merge_change(key, &change, kept.as_deref(), conflicts)?;
        Ok((row.value, row.is_written))
    }
}

/// What a survey has found, besides its conflicts.
pub(super) struct Survey {
    pub(super) changed_tables: Vec<String>,
    pub(super) resolved_reference_count: u64,
    /// A commit that changes one of these may make the resolution of a reference wrong.
    pub(super) guards: UnitHashes,
}

impl<'a> Pass<'a> {
    async fn examine_table(&mut self, plan: &'a TablePlan) -> Result<()> {
        let (side, table, mut is_table_changed) = (self.side, plan.get_table(), false);
        let mut pages = side.open_pages(plan).await?;
        while let Some(rows) = pages.read_rows().await? {
            let (mut references, mut deleted_keys) = (Vec::new(), Vec::new());
            for MergeInput { key, change, kept } in rows {
                let MergedRow { value, is_written, is_target_changed } =
                    plan.merge_change(&key, &change, kept.as_deref(), &mut self.row_conflicts)?;
                is_table_changed |= is_target_changed;
                match value.filter(|_| is_written) {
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
                    None if is_written && !table.is_edge() => deleted_keys.push(key),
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
                for key in [&reference.key, &reference.node_key] {
                    side.key_memory.lock().reserve_key(key)?;
                }
                let conflicts = &mut self.reference_conflicts;
                self.resolver.resolve_reference(side, reference, [&row, &node], conflicts)?;
            }
        }
        Ok(())
    }
}

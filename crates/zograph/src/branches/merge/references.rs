//! The resolution of dangling references: edges without a node, and rows without their owner.
//!
//! The winning side either has the node, which is restored, or lacks the row, which is dropped. The
//! unit of that node or row comes with it, unless another resolution needs the other side's unit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use zograph_commit::Result;
use zograph_graph::{Direction, Record, TableId, TableSchema, run_sorted_lookups};
use zograph_store::boxed_future;

use super::{
    changes::{SideChanges, TablePlan},
    conflicts::{Conflicts, Sides},
    decisions::{Decisions, RowId, Winner},
    policy::{Policy, RuleScope},
    rows::RowState,
    units::UnitHashes,
};
use crate::branches::{
    ConflictKind, OnConflict, PAGE_KEY_COUNT, candidates::split_keys, state::State,
};

/// A row of the result that needs a node: an endpoint, or its owner.
#[derive(Clone)]
pub(super) struct Reference<'a> {
    pub(super) plan: &'a TablePlan,
    pub(super) key: Bytes,
    /// The position of the column that holds the node's key.
    pub(super) column: usize,
    pub(super) node_plan: &'a TablePlan,
    pub(super) node_key: Bytes,
}

impl Reference<'_> {
    /// Returns the side that declares the ownership, and yet has `row` without its owner `node`. Format
    /// 1 left such rows when it deleted an owner, and that deletion includes them.
    fn find_declared_deletion(
        &self,
        row: &ReferenceEnd<'_>,
        node: &ReferenceEnd<'_>,
    ) -> Option<Winner> {
        let Sides { source, target, .. } = &self.plan.merger.tables;
        let is_deletion = |(side, table): &(Winner, &Option<Arc<TableSchema>>)| {
            table.as_ref().is_some_and(|it| it.owner == self.plan.get_table().owner)
                && row.get_owner(*side).is_some_and(|owner| owner.id == node.row.id)
                && !node.exists_in(*side)
        };
        [(Winner::Source, source), (Winner::Target, target)]
            .into_iter()
            .find(is_deletion)
            .map(|it| it.0)
    }

    pub(super) fn is_ownership(&self) -> bool {
        let table = self.plan.get_table();
        table.find_owner_column() == Some(self.column)
            && table.owner.is_some_and(|owner| owner.table == self.node_plan.get_table().id)
    }
}

/// A row with the names under which a resolution refers to it.
struct NamedRow<'a> {
    id: RowId,
    table: &'a str,
    key: Record,
}

impl<'a> NamedRow<'a> {
    fn new(plan: &'a TablePlan, key: &Bytes) -> Result<Self> {
        let table = plan.get_table();
        Ok(Self { id: (table.id, key.clone()), table: &table.name, key: table.describe_key(key)? })
    }

    fn find_row_rule(&self, policy: &Policy) -> Option<OnConflict> {
        policy.find_row_rule(self.table, &self.key)
    }
}

impl std::fmt::Display for NamedRow<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "row {} of table {:?}", self.key, self.table)
    }
}

/// The row or the node of a reference.
struct ReferenceEnd<'a> {
    row: NamedRow<'a>,
    state: &'a RowState,
    /// The owner of its unit in the source and in the target. An owner is in its own unit.
    owners: [Option<NamedRow<'a>>; 2],
    /// A side without the table has no version of its rows that could replace the other's.
    is_on_both_sides: bool,
}

impl<'a> ReferenceEnd<'a> {
    fn new(
        side: &'a SideChanges<'_>,
        plan: &'a TablePlan,
        key: &Bytes,
        state: &'a RowState,
    ) -> Result<Self> {
        let (id, mut owners) = (plan.get_table().id, [None, None]);
        let is_owned = |it: &TablePlan| it.get_table().owner.is_some_and(|owner| owner.table == id);
        let owner_plan = plan.get_table().owner.and_then(|owner| side.find_plan(owner.table));
        if let Some(owner_plan) = owner_plan {
            for (owner, key) in owners.iter_mut().zip([&state.owners.source, &state.owners.target])
            {
                *owner = key.as_ref().map(|key| NamedRow::new(owner_plan, key)).transpose()?;
            }
        } else if side.tables.iter().any(is_owned) {
            owners = [Some(NamedRow::new(plan, key)?), Some(NamedRow::new(plan, key)?)];
        }
        let is_on_both_sides = owner_plan.is_none() || plan.is_on_both_sides();
        Ok(Self { row: NamedRow::new(plan, key)?, state, owners, is_on_both_sides })
    }

    fn get_owner(&self, side: Winner) -> Option<&NamedRow<'a>> {
        self.owners[usize::from(side == Winner::Target)].as_ref()
    }

    fn exists_in(&self, side: Winner) -> bool {
        if side == Winner::Source { self.state.exists.source } else { self.state.exists.target }
    }

    /// Returns the rule for the key of its owners, unless their rules differ.
    fn find_owner_rule(&self, policy: &Policy) -> Option<OnConflict> {
        let mut rules = self.owners.iter().flatten().filter_map(|it| it.find_row_rule(policy));
        rules.next().filter(|first| rules.all(|other| other == *first))
    }
}

/// The side that wins a dangling reference, and the rule that selects it.
struct Verdict {
    winner: Winner,
    scope: RuleScope,
    /// The rule is for the referring row or its table, not for a node or an owner.
    is_direct: bool,
}

fn select_verdict(
    policy: &Policy,
    row: &ReferenceEnd<'_>,
    node: &ReferenceEnd<'_>,
) -> Option<Verdict> {
    let (row_rule, table_rule) =
        (row.row.find_row_rule(policy), policy.find_table_rule(row.row.table));
    let key_rule = row_rule
        .or_else(|| node.row.find_row_rule(policy))
        .or_else(|| node.find_owner_rule(policy))
        .or_else(|| row.find_owner_rule(policy));
    let owners = node.owners.iter().chain(&row.owners).flatten();
    let mut tables = [&row.row, &node.row].into_iter().chain(owners);
    let (take, scope) =
        policy.select_rule(key_rule, tables.find_map(|it| policy.find_table_rule(it.table)));
    let is_direct = row_rule.is_some() || table_rule == Some(take);
    Some(Verdict { winner: Winner::from_resolution(take)?, scope, is_direct })
}

/// Takes `row` from `winner`, with the whole `unit` if there is one and no other claim on it.
struct Replacement {
    row: RowId,
    unit: Option<RowId>,
    winner: Winner,
}

/// What the passes of a survey have resolved.
#[derive(Default)]
pub(super) struct ReferenceResolver {
    /// The sides from which resolutions take rows of each unit.
    claims: BTreeMap<RowId, BTreeSet<Winner>>,
    /// The units that a reference has replaced. None is replaced twice, so the passes end.
    replaced_units: BTreeSet<RowId>,
    /// Of the current pass.
    replacements: Vec<Replacement>,
    /// The rows and columns of the references that count as resolved conflicts.
    resolved_references: BTreeSet<(RowId, usize)>,
    /// A commit to one of these rows or units may make a resolution wrong.
    pub(super) guards: UnitHashes,
}

impl ReferenceResolver {
    /// Reserves the units of the rows that have their own resolution.
    pub(super) async fn claim_resolved_rows(&mut self, side: &SideChanges<'_>) -> Result<()> {
        let claim_units = |plan: &TablePlan, key: &Bytes, take, _, row: RowState| {
            let table = plan.get_table();
            self.guards.insert(table.id, key);
            let owners = [row.owners.source, row.owners.target].into_iter().flatten();
            for unit in owners.filter_map(|key| Some((table.owner?.table, key))) {
                self.claims.entry(unit).or_default().insert(take);
            }
        };
        side.visit_resolved_rows(claim_units).await
    }

    pub(super) fn count_resolved_references(&self) -> u64 {
        self.resolved_references.len() as u64
    }

    /// Plans the replacement that ends `reference`, or else adds it to `conflicts`.
    pub(super) fn resolve_reference(
        &mut self,
        side: &SideChanges<'_>,
        reference: &Reference<'_>,
        [row_state, node_state]: [&RowState; 2],
        conflicts: &mut Conflicts,
    ) -> Result<()> {
        let Reference { plan, key, column, node_plan, node_key } = reference;
        let row = &ReferenceEnd::new(side, plan, key, row_state)?;
        let node = &ReferenceEnd::new(side, node_plan, node_key, node_state)?;
        let owners = || node.owners.iter().chain(&row.owners).flatten();
        for NamedRow { id: (table, key), .. } in owners().chain([&row.row, &node.row]) {
            self.guards.insert(*table, key);
        }
        let omitted =
            [&row.row, &node.row].into_iter().find(|it| side.applied.is_table_omitted(it.id.0));
        // A restored row needs its owner, and an owner's deletion that has won covers its rows.
        let Decisions { units, rows } = &side.decisions;
        let has_rule = row.row.find_row_rule(&side.policy).is_some();
        let earlier_winner = (rows.get(row.row.id.0, key))
            .or_else(|| units.get(node.row.id.0, node_key).filter(|_| !has_rule))
            .or_else(|| {
                reference.find_declared_deletion(row, node).filter(|_| node_state.exists.base)
            })
            .filter(|it| reference.is_ownership() && (omitted.is_none() || *it == Winner::Target));
        let verdict = match earlier_winner {
            Some(winner) => Some(Verdict { winner, scope: RuleScope::Row, is_direct: true }),
            None => select_verdict(&side.policy, row, node),
        };
        // The source may have the missing change in the omitted table, so `on_conflict` must not discard
        // the selected one. Only the target's side leaves the omitted table as it is.
        let verdict = verdict.filter(|it| {
            omitted.is_none() || (it.winner == Winner::Target && it.scope != RuleScope::Default)
        });
        let mut reason = match verdict
            .as_ref()
            .map(|it| plan_replacement(side, reference, [row, node], it))
        {
            Some(Ok(replacement)) => {
                if earlier_winner.is_none() {
                    self.resolved_references.insert((row.row.id.clone(), *column));
                }
                self.replacements.push(replacement);
                return Ok(());
            }
            Some(Err(Some(obstacle))) => format!("; its resolution cannot be applied: {obstacle}"),
            Some(Err(None)) | None => String::new(),
        };
        let owner_names = BTreeSet::from_iter(owners().map(NamedRow::to_string));
        if let Some(NamedRow { table, .. }) = omitted {
            reason += &format!(
                "; add {table:?} to `tables`, or send a resolution that takes the target's side"
            );
        }
        if reason.is_empty() && !owner_names.is_empty() {
            let names = Vec::from_iter(owner_names).join(" or ");
            reason = format!("; its resolution can replace all rows that {names} owns");
            if verdict.is_some_and(|it| it.is_direct) {
                reason += ", so add one for that row's key";
            }
        }
        let (role, NamedRow { table, key: node_key, .. }) =
            (&plan.get_table().columns[*column].name, &node.row);
        let reason = format!("has no `{role}` node {node_key} in table {table:?}{reason}");
        let rows = row_state.rows.clone();
        conflicts
            .report(|| plan.merger.describe_rows(ConflictKind::Constraint, key, rows, &reason));
        Ok(())
    }

    /// Turns the replacements of a pass into `decisions`, whatever their order. Returns whether
    /// there were any.
    pub(super) fn finish_pass(&mut self, decisions: &mut Decisions) -> bool {
        let replacements = std::mem::take(&mut self.replacements);
        for Replacement { unit, winner, .. } in &replacements {
            if let Some(unit) = unit {
                self.claims.entry(unit.clone()).or_default().insert(*winner);
            }
        }
        let mut new_units = BTreeSet::new();
        for Replacement { row, unit, winner } in replacements.iter() {
            let is_free =
                |it: &RowId| self.claims[it].len() == 1 && !self.replaced_units.contains(it);
            match unit.clone().filter(is_free) {
                Some(unit) => {
                    decisions.units.insert(unit.0, unit.1.clone(), *winner);
                    new_units.insert(unit);
                }
                None => decisions.rows.insert(row.0, row.1.clone(), *winner),
            }
        }
        if !new_units.is_empty() {
            // The owner of a dropped row may exist now. The next pass drops the others again.
            decisions.rows.remove_drops();
        }
        self.replaced_units.append(&mut new_units);
        !replacements.is_empty()
    }

    /// Guards the rows that references have replaced, and the edges of the replaced nodes: such an
    /// edge would have dangled too.
    pub(super) async fn guard_replaced_rows(&mut self, side: &SideChanges<'_>) -> Result<()> {
        for plan in side.tables.iter().filter(|plan| !plan.get_table().is_edge()) {
            let table = plan.get_table();
            let node_keys = self.list_replaced_keys(side, side.kept, table).await?;
            for edges in side.tables.iter().map(TablePlan::get_table) {
                if edges.endpoints.is_some_and(|nodes| [nodes.from, nodes.to].contains(&table.id)) {
                    node_keys.iter().for_each(|key| self.guards.insert(edges.id, key));
                }
            }
        }
        self.guard_replaced_edges(side).await
    }

    /// Guards the endpoints of the edges that references have replaced. The kept side may lack such
    /// an edge, so deleting an endpoint changes no guarded row, and yet is one more conflict.
    async fn guard_replaced_edges(&mut self, side: &SideChanges<'_>) -> Result<()> {
        for table in side.tables.iter().map(TablePlan::get_table) {
            let Some(endpoints) = table.endpoints else { continue };
            for key in self.list_replaced_keys(side, side.applied, table).await? {
                let [from, to, _] = table.split_edge_key(Direction::Outgoing, &key)?;
                self.guards.insert(endpoints.from, from);
                self.guards.insert(endpoints.to, to);
            }
        }
        Ok(())
    }

    /// Lists the rows of `table` that references have replaced, singly or with their units in `state`.
    async fn list_replaced_keys(
        &self,
        side: &SideChanges<'_>,
        state: &State,
        table: &TableSchema,
    ) -> Result<Vec<Bytes>> {
        let list_units = |id: TableId| {
            Vec::from_iter(
                self.replaced_units.iter().filter(|it| it.0 == id).map(|it| it.1.clone()),
            )
        };
        let mut keys = list_units(table.id);
        let rows = side.decisions.rows.list_entries().filter(|entry| entry.0 == table.id);
        keys.extend(rows.map(|entry| entry.1.clone()));
        if let Some(owner) = table.owner {
            keys.extend(state.list_owned_keys(table.id, &list_units(owner.table)).await?);
        }
        Ok(keys)
    }
}

/// Fails with the obstacle if `verdict` cannot be applied, and with `None` if it would remove rows
/// that no resolution names.
fn plan_replacement(
    side: &SideChanges<'_>,
    reference: &Reference<'_>,
    [row, node]: [&ReferenceEnd<'_>; 2],
    &Verdict { winner, scope, is_direct }: &Verdict,
) -> Result<Replacement, Option<String>> {
    let (policy, is_restored) = (&side.policy, node.exists_in(winner));
    let loser = if winner == Winner::Source { Winner::Target } else { Winner::Source };
    let (end, holder) = if is_restored { (node, winner) } else { (row, loser) };
    if side.decisions.rows.get(end.row.id.0, &end.row.id.1).is_some() {
        return Err(Some(format!("another resolution has decided {}", end.row)));
    }
    let mut replacement = Replacement { row: end.row.id.clone(), unit: None, winner };
    let mut owner = end.get_owner(holder).filter(|_| end.is_on_both_sides);
    if reference.is_ownership() && !is_restored {
        let is_orphan = row.get_owner(winner).is_some_and(|owner| owner.id == node.row.id);
        let is_written = row.state.is_changed[usize::from(winner == Winner::Target)];
        if is_orphan && is_written && reference.find_declared_deletion(row, node).is_none() {
            let advice = "create the owner or delete the row there";
            return Err(Some(format!(
                "the winning side has written it without its owner; {advice}"
            )));
        } else if is_orphan || !row.is_on_both_sides {
            (replacement.winner, owner) = (Winner::Neither, None);
        }
    }
    let subject = owner.unwrap_or(&end.row);
    let (own_take, own_scope) =
        policy.select_rule(subject.find_row_rule(policy), policy.find_table_rule(subject.table));
    let is_opposed = Winner::from_resolution(own_take) != Some(winner);
    // The rule of an edge may answer that edge's own conflict, which does not name the owner.
    let is_rule_consumed = row.state.has_conflict
        && !reference.is_ownership()
        && (is_restored || own_scope != RuleScope::Row)
        && owner.is_some();
    let is_named = (is_direct && !is_rule_consumed) || (!is_opposed && own_scope == RuleScope::Row);
    let is_lossless = is_restored && owner.is_none();
    let is_contradicted = is_restored && is_opposed && own_scope == RuleScope::Row;
    if !is_named && !is_lossless && !is_contradicted && policy.get_default() == OnConflict::Fail {
        return Err(None);
    }
    if is_opposed && own_scope >= scope {
        // The row's own resolution takes that row out of its owner's unit.
        let is_exempt =
            !is_restored && (owner.is_none() || row.row.find_row_rule(policy).is_some());
        if !is_exempt {
            return Err(Some(format!("it contradicts the resolution for {subject}")));
        }
    } else if is_direct || !is_opposed || scope != RuleScope::Row {
        replacement.unit = owner.map(|owner| owner.id.clone());
    }
    Ok(replacement)
}

impl SideChanges<'_> {
    /// Visits each owned row that has its own resolution and differs between the sides, with the
    /// side of that resolution and the decision that covers the row.
    async fn visit_resolved_rows(
        &self,
        mut visit: impl FnMut(&TablePlan, &Bytes, Winner, Option<Winner>, RowState),
    ) -> Result<()> {
        for plan in &self.tables {
            let Some(rules) = self.policy.find_owned_row_rules(plan.get_table().id) else {
                continue;
            };
            let keys = Vec::from_iter(rules.keys().cloned());
            let batches = split_keys(&keys, &self.list_table_states(plan)).await?;
            for keys in Vec::from_iter(batches.iter().flat_map(|it| it.chunks(PAGE_KEY_COUNT))) {
                let inspect_row = |index: usize| async move {
                    let change = self.read_change(plan, &keys[index]).await?;
                    Ok((change.winner, self.inspect_row(plan, &keys[index], &change).await?))
                };
                let rows = run_sorted_lookups(keys.len(), inspect_row).await?;
                for (key, (winner, row)) in keys.iter().zip(rows).filter(|(_, it)| it.1.differs) {
                    visit(plan, key, rules[key], winner, row);
                }
            }
        }
        Ok(())
    }

    /// Reports the rows whose own resolution the decision about their owner overrides.
    #[boxed_future]
    pub(super) async fn report_overridden_rows(&self, conflicts: &mut Conflicts) -> Result<()> {
        const REASON: &str = "has a resolution that cannot be applied: its owner and all rows of \
                              that owner come from the other side";
        let report =
            |plan: &TablePlan, key: &Bytes, take, winner: Option<Winner>, row: RowState| {
                let Sides { source, target, .. } = row.exists;
                let has_row = if take == Winner::Source { source } else { target };
                if winner.is_some_and(|it| it != take && (it != Winner::Neither || has_row)) {
                    conflicts.report(|| {
                        plan.merger.describe_rows(ConflictKind::Row, key, row.rows, REASON)
                    });
                }
            };
        self.visit_resolved_rows(report).await
    }
}

//! Orders the elements of a pattern: always the step with the fewest estimated rows next.

use open_cypher::Span;
use open_cypher::ast::QuantifiedPredicateKind;
use zograph_graph::Direction;

use super::access::{Conditions, cost};
use super::{
    Allocator, Endpoints, Expression, Hop, KeyAccess, KeyOrder, Kind, Link, Operation, Operator,
    Pattern, Slot, Step, Traversal,
};
use crate::catalog::Catalog;
use crate::types::Type;

/// Plans `pattern`. `has_dangling_edges` says that earlier writes of the query may have left some.
pub(crate) fn plan_pattern(
    pattern: &Pattern,
    catalog: &Catalog,
    allocator: &mut Allocator,
    has_dangling_edges: bool,
) -> Vec<Operator> {
    let nodes = pattern.nodes.iter().filter(|node| !node.is_bound).map(|node| node.slot);
    let links = pattern.links.iter().filter(|link| !link.is_bound).map(|link| link.slot);
    let planner = Planner {
        pattern,
        catalog,
        unbound: nodes.chain(links).chain(pattern.paths.iter().map(|path| path.slot)).collect(),
        planned_links: Vec::new(),
        predicates: pattern.predicates.iter().cloned().map(Some).collect(),
        has_choice: false,
        has_dangling_edges,
    };
    planner.plan_remainder(allocator, Vec::new())
}

#[derive(Clone)]
struct Planner<'a> {
    pattern: &'a Pattern,
    catalog: &'a Catalog,
    unbound: Vec<Slot>,
    planned_links: Vec<usize>,
    /// `None` once an operator enforces the predicate.
    predicates: Vec<Option<Expression>>,
    /// Each choice doubles the plan, so a pattern gets one.
    has_choice: bool,
    has_dangling_edges: bool,
}

enum Action {
    /// Binds the slot of a node or link from tables.
    Scan(Slot, Span, Vec<KeyAccess>),
    /// Follows the link at a position from one of its ends.
    Follow(usize, usize),
    /// Finds the ends of the bound link at a position.
    Resolve(usize),
}

struct Candidate {
    cost: u32,
    /// The position of the node at which the action starts.
    anchor: usize,
    action: Action,
}

impl Planner<'_> {
    fn is_bound(&self, slot: Slot) -> bool {
        !self.unbound.contains(&slot)
    }

    fn is_known(&self, expression: &Expression) -> bool {
        !expression.reads_slot(|slot| !self.is_bound(slot)) && !expression.is_random()
    }

    fn get_end_slots(&self, link: &Link) -> [Slot; 2] {
        link.ends.map(|end| self.pattern.nodes[end].slot)
    }

    fn plan_remainder(
        mut self,
        allocator: &mut Allocator,
        mut operators: Vec<Operator>,
    ) -> Vec<Operator> {
        loop {
            self.add_filters(allocator, &mut operators, false);
            let mut candidates = self.list_candidates();
            candidates.sort_by_key(|candidate| candidate.cost);
            let mut candidates = candidates.into_iter();
            let Some(best) = candidates.next() else { break };
            let Some(rival) = candidates.find(|rival| self.is_rival(&best, rival)) else {
                self.apply_action(best.action, allocator, &mut operators);
                continue;
            };
            let span = self.pattern.nodes[best.anchor].span;
            let alternatives = [best, rival].map(|candidate| {
                let mut planner = Self { has_choice: true, ..self.clone() };
                let mut operators = Vec::new();
                planner.apply_action(candidate.action, allocator, &mut operators);
                planner.plan_remainder(allocator, operators)
            });
            operators.push(allocator.create_operator(Step::Choose(alternatives), span));
            return operators;
        }
        self.add_filters(allocator, &mut operators, true);
        operators
    }

    /// Returns whether only the data can tell which of two candidates is cheaper.
    fn is_rival(&self, best: &Candidate, rival: &Candidate) -> bool {
        let is_measurable = |candidate: &Candidate| match candidate.action {
            Action::Follow(link, _) => self.pattern.links[link].length.is_none(),
            _ => candidate.cost < cost::FILTERED_SCAN || best.cost >= cost::FILTERED_SCAN,
        };
        // Edges are sorted by the key of their far end, so they serve a range of it as well.
        let is_redundant = match (&best.action, &rival.action) {
            (Action::Follow(link, side), Action::Scan(_, _, accesses)) => {
                self.pattern.links[*link].ends[1 - side] == rival.anchor
                    && accesses.iter().all(|access| matches!(access.order, KeyOrder::Table(_)))
            }
            _ => false,
        };
        !self.has_choice
            && !is_redundant
            && best.cost >= cost::OUTGOING_EDGES
            && best.cost != cost::EDGE_SCAN
            && rival.cost < cost::EDGE_SCAN
            && best.anchor != rival.anchor
            && is_measurable(best)
            && is_measurable(rival)
            && self.pattern.is_connected(best.anchor, rival.anchor)
    }

    /// Adds the paths and predicates whose variables are bound. `rand()` waits for the last step.
    fn add_filters(
        &mut self,
        allocator: &mut Allocator,
        operators: &mut Vec<Operator>,
        is_last: bool,
    ) {
        for path in &self.pattern.paths {
            let is_complete = path.elements.iter().all(|&slot| self.is_bound(slot))
                && self.list_open_links().all(|(_, link)| !path.elements.contains(&link.slot));
            if is_complete && !self.is_bound(path.slot) {
                self.unbound.retain(|&slot| slot != path.slot);
                let step = Step::Project(vec![(path.slot, path.to_expression())]);
                operators.push(allocator.create_operator(step, path.span));
            }
        }
        let mut ready =
            self.take_predicates(|planner, predicate| is_last || planner.is_known(predicate));
        ready.sort_by_key(Expression::has_subquery);
        let filter = match ready.len() {
            0 => return,
            1 => ready.remove(0),
            _ => {
                let span = ready[0].span;
                Expression::new(
                    Kind::Connective { is_conjunction: true },
                    ready,
                    Type::Boolean,
                    span,
                )
            }
        };
        add_filter(filter, allocator, operators);
    }

    fn take_predicates(
        &mut self,
        is_taken: impl Fn(&Self, &Expression) -> bool,
    ) -> Vec<Expression> {
        let count = self.predicates.len();
        let take = |position: usize| {
            let is_taken = self.predicates[position]
                .as_ref()
                .is_some_and(|predicate| is_taken(self, predicate));
            self.predicates[position].take_if(|_| is_taken)
        };
        (0..count).filter_map(take).collect()
    }

    fn list_open_links(&self) -> impl Iterator<Item = (usize, &Link)> {
        self.pattern
            .links
            .iter()
            .enumerate()
            .filter(|(position, _)| !self.planned_links.contains(position))
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        let conditions = Conditions::new(&self.predicates, |value| self.is_known(value));
        let create_scan = |slot: Slot, span: Span, tables: &[usize], anchor: usize| {
            let (costs, accesses): (Vec<_>, _) = tables
                .iter()
                .map(|&table| conditions.choose_access(&self.catalog.tables[table], slot))
                .unzip();
            let mut cost = costs.into_iter().max().unwrap_or(0);
            if self
                .predicates
                .iter()
                .flatten()
                .any(|predicate| predicate.reads_slot(|other| other == slot))
            {
                cost = cost.min(cost::FILTERED_SCAN);
            }
            Candidate { cost, anchor, action: Action::Scan(slot, span, accesses) }
        };
        let mut candidates = Vec::new();
        for (position, link) in self.list_open_links() {
            let is_end_bound = self.get_end_slots(link).map(|slot| self.is_bound(slot));
            let is_closing = is_end_bound == [true; 2];
            // An empty list of relationships has no ends, so one end must come from elsewhere.
            let needs_end = link.length.is_some_and(|(min_length, _)| min_length == 0);
            if self.is_bound(link.slot) {
                if !needs_end || is_end_bound.contains(&true) {
                    let action = Action::Resolve(position);
                    candidates.push(Candidate {
                        cost: cost::BOUND_RELATIONSHIP,
                        anchor: link.ends[0],
                        action,
                    });
                }
                continue;
            }
            if link.length.is_none() && is_end_bound == [false; 2] {
                candidates.push(create_scan(link.slot, link.span, &link.tables, link.ends[0]));
            }
            for side in (0..2).filter(|&side| is_end_bound[side]) {
                let is_outgoing = link
                    .direction
                    .is_some_and(|direction| (direction == Direction::Outgoing) == (side == 0));
                let edge_cost =
                    if is_outgoing { cost::OUTGOING_EDGES } else { cost::INCOMING_EDGES };
                let cost = match link.length {
                    None if is_closing => cost::BOTH_ENDS_BOUND,
                    None => edge_cost,
                    Some(_) if link.shortest.is_some() && !is_closing => {
                        cost::SHORTEST_PATHS_TO_ANY_NODE + edge_cost
                    }
                    Some(_) => cost::TRAVERSAL + edge_cost,
                };
                candidates.push(Candidate {
                    cost,
                    anchor: link.ends[side],
                    action: Action::Follow(position, side),
                });
            }
        }
        for (position, node) in self.pattern.nodes.iter().enumerate() {
            if !self.is_bound(node.slot) {
                candidates.push(create_scan(node.slot, node.span, &node.tables, position));
            }
        }
        candidates
    }

    fn apply_action(
        &mut self,
        action: Action,
        allocator: &mut Allocator,
        operators: &mut Vec<Operator>,
    ) {
        let (position, step) = match action {
            Action::Scan(slot, span, accesses) => {
                self.remove_enforced_predicates(&accesses, allocator);
                self.unbound.retain(|&other| other != slot);
                let step = Step::Scan { slot, accesses, checks_existence: true };
                return operators.push(allocator.create_operator(step, span));
            }
            Action::Resolve(position) => {
                let link = &self.pattern.links[position];
                let nodes = self.get_end_slots(link).map(|slot| (slot, self.is_bound(slot)));
                let Link { slot: relationship, direction, length, .. } = *link;
                (
                    position,
                    Step::Endpoints(Endpoints {
                        relationship,
                        nodes,
                        direction,
                        tables: link.tables.clone(),
                        length,
                    }),
                )
            }
            Action::Follow(position, side) => (position, self.plan_link(position, side, allocator)),
        };
        let link = &self.pattern.links[position];
        // An edge implies its endpoints, so a key that is only expanded needs no lookup.
        if let (
            Step::Expand(hop),
            Some(Operator { step: Step::Scan { slot, checks_existence, .. }, .. }),
        ) = (&step, operators.last_mut())
            && hop.origin == *slot
            && !hop.accesses.iter().any(|access| access.reads_slot(hop.origin))
        {
            *checks_existence = self.has_dangling_edges;
        }
        let is_expansion = matches!(step, Step::Expand(_));
        let is_traversal = matches!(step, Step::Traverse(_));
        operators.push(allocator.create_operator(step, link.span));
        for (side, end) in link.ends.into_iter().enumerate() {
            let node = &self.pattern.nodes[end];
            let is_reachable_elsewhere = link.length.is_some_and(|(min_length, _)| min_length == 0)
                || (link.list_sides(side).into_iter()).any(|(table, direction)| {
                    !node.tables.contains(&self.catalog.tables[table].get_origin(direction))
                });
            if !self.is_bound(node.slot) && !is_expansion && is_reachable_elsewhere {
                add_filter(
                    Expression::from_label_test(node.slot, node.tables.clone(), node.span),
                    allocator,
                    operators,
                );
            }
            self.unbound.retain(|&slot| slot != node.slot);
        }
        let overlapping = self.list_overlapping_links(link, allocator);
        if !overlapping.is_empty() && !is_traversal {
            allocator.slots[link.slot].read_count += 1;
            let slots = std::iter::once(link.slot).chain(overlapping);
            let operands =
                slots.map(|slot| Expression::from_slot(slot, Type::Any, link.span)).collect();
            add_filter(
                Expression::from_operation(Operation::Disjoint, operands, Type::Boolean, link.span),
                allocator,
                operators,
            );
        }
        self.unbound.retain(|&slot| slot != link.slot);
        self.planned_links.push(position);
    }

    /// Lists the planned links that could match a relationship of `link`, which a pattern forbids.
    /// Shortest paths are searched for independently of the rest of the pattern.
    fn list_overlapping_links(&self, link: &Link, allocator: &mut Allocator) -> Vec<Slot> {
        let planned = self.planned_links.iter().map(|&position| &self.pattern.links[position]);
        let is_overlapping = |other: &&Link| {
            link.shortest.or(other.shortest).is_none()
                && other.tables.iter().any(|table| link.tables.contains(table))
        };
        let slots: Vec<_> = planned.filter(is_overlapping).map(|other| other.slot).collect();
        for other in slots.iter().filter(|&&slot| {
            self.pattern.links.iter().any(|other| other.slot == slot && other.length.is_some())
        }) {
            allocator.slots[*other].read_count += 1;
        }
        slots
    }

    /// Drops the predicates that every one of `accesses` enforces exactly.
    fn remove_enforced_predicates(&mut self, accesses: &[KeyAccess], allocator: &mut Allocator) {
        for position in 0..self.predicates.len() {
            let is_enforced = |access: &KeyAccess| {
                access.equalities.iter().any(|(_, condition)| condition.predicate == Some(position))
            };
            if !accesses.is_empty()
                && accesses.iter().all(is_enforced)
                && let Some(predicate) = self.predicates[position].take()
            {
                let slots = predicate
                    .operands
                    .iter()
                    .filter_map(|operand| Some(operand.get_slot_property()?.0));
                slots
                    .filter(|&slot| !self.is_bound(slot))
                    .for_each(|slot| self.release_slot(slot, allocator));
            }
        }
    }

    /// Records that one expression no longer reads `slot`. The other side of a choice still may.
    fn release_slot(&self, slot: Slot, allocator: &mut Allocator) {
        if !self.has_choice {
            allocator.slots[slot].read_count -= 1;
        }
    }

    fn plan_link(&mut self, position: usize, side: usize, allocator: &mut Allocator) -> Step {
        let link = &self.pattern.links[position];
        let [origin, target] = [side, 1 - side].map(|end| &self.pattern.nodes[link.ends[end]]);
        let is_target_bound = self.is_bound(target.slot);
        let conditions = Conditions::new(&self.predicates, |value| self.is_known(value));
        let mut accesses = Vec::new();
        for (table, direction) in link.list_sides(side) {
            let table = &self.catalog.tables[table];
            let neighbor = &self.catalog.tables[table.get_neighbor(direction)];
            let mut columns = Vec::new();
            if link.length.is_none() {
                if !origin.tables.contains(&table.get_origin(direction))
                    || !target.tables.contains(&neighbor.position)
                {
                    continue;
                }
                let target_key = (!is_target_bound).then(|| (target.slot, &neighbor.columns[0]));
                let edge_key =
                    table.get_key_columns()[2..].iter().map(|column| (link.slot, column));
                let keys = target_key.into_iter().chain(edge_key);
                columns.extend(
                    keys.map(|(slot, column)| (slot, column.name.as_str(), column.column_type)),
                );
            }
            accesses.push(conditions.create_access(table, KeyOrder::Table(direction), &columns));
        }
        self.remove_enforced_predicates(&accesses, allocator);
        let (origin, target, is_undirected) = (origin.slot, target.slot, link.direction.is_none());
        let hop = Hop {
            origin,
            relationship: link.slot,
            target,
            is_target_bound,
            is_undirected,
            accesses,
        };
        match link.length {
            None => Step::Expand(hop),
            Some(length) => {
                Step::Traverse(Box::new(self.plan_traversal(link, hop, length, side, allocator)))
            }
        }
    }

    fn plan_traversal(
        &mut self,
        link: &Link,
        hop: Hop,
        (min_length, max_length): (usize, usize),
        side: usize,
        allocator: &mut Allocator,
    ) -> Traversal {
        let path = self.pattern.paths.iter().find(|path| path.elements.contains(&link.slot));
        let own_path = path.filter(|path| path.elements.len() == 2).map(|path| path.slot);
        let is_path_call = |list: &Expression, name| {
            list.is_call(name) && own_path.is_some() && list.operands[0].get_slot() == own_path
        };
        let relationship_filters = self.take_element_filters(allocator, |list| {
            list.get_slot() == Some(link.slot) || is_path_call(list, "relationships")
        });
        let node_filters = self.take_element_filters(allocator, |list| is_path_call(list, "nodes"));
        let is_own = |slot| slot == link.slot || Some(slot) == own_path;
        let path_filters = self.take_predicates(|planner, predicate| {
            link.shortest.is_some()
                && predicate.reads_slot(is_own)
                && !predicate.reads_slot(|slot| {
                    let is_in_pattern = planner
                        .pattern
                        .nodes
                        .iter()
                        .any(|node| node.slot == slot && !node.is_bound)
                        || planner
                            .pattern
                            .links
                            .iter()
                            .any(|other| other.slot == slot && !other.is_bound)
                        || planner.pattern.paths.iter().any(|other| other.slot == slot);
                    is_in_pattern && !is_own(slot) && slot != hop.origin && slot != hop.target
                })
        });
        Traversal {
            hop,
            min_length,
            max_length,
            is_reversed: side == 1,
            excluded: self.list_overlapping_links(link, allocator),
            relationship_filters,
            node_filters,
            shortest: link.shortest,
            path: path.cloned(),
            path_filters,
            ignores_duplicates: false,
        }
    }

    /// Takes the `all(x IN list WHERE ...)` and `none(...)` predicates on the elements of a path,
    /// which then prune the traversal instead of filtering its result.
    fn take_element_filters(
        &mut self,
        allocator: &mut Allocator,
        is_element_list: impl Fn(&Expression) -> bool,
    ) -> Vec<(Slot, Expression)> {
        use QuantifiedPredicateKind::{All, None};
        let predicates = self.take_predicates(|planner, predicate| {
            matches!(predicate.kind, Kind::Quantifier(_, All | None))
                && is_element_list(&predicate.operands[0])
                && planner.is_known(&predicate.operands[1])
        });
        let mut filters = Vec::new();
        for Expression { kind, operands, span, .. } in predicates {
            if let (Kind::Quantifier(slot, quantifier), Ok([list, test])) =
                (kind, <[_; 2]>::try_from(operands))
            {
                let list_slot = list.operands.first().unwrap_or(&list).get_slot();
                list_slot.into_iter().for_each(|slot| self.release_slot(slot, allocator));
                let negate = |test| {
                    Expression::from_operation(Operation::Not, vec![test], Type::Boolean, span)
                };
                filters.push((slot, if quantifier == All { test } else { negate(test) }));
            }
        }
        filters
    }
}

fn add_filter(predicate: Expression, allocator: &mut Allocator, operators: &mut Vec<Operator>) {
    let span = predicate.span;
    operators.push(allocator.create_operator(Step::Filter(predicate), span));
}

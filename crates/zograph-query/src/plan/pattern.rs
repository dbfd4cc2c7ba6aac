//! A pattern as a graph of slots: the planner's input.

use zograph_graph::Direction;

use super::{Expression, Operation, Slot};
use crate::catalog::{Catalog, TableSet, reverse_direction};
use crate::parse::ast::{Shortest, Span};
use crate::types::Type;

#[derive(Clone)]
pub(crate) struct NodeElement {
    pub(crate) slot: Slot,
    pub(crate) tables: TableSet,
    /// An earlier clause has bound the variable.
    pub(crate) is_bound: bool,
    pub(crate) span: Span,
}

/// A relationship, or a variable number of them, between two nodes.
#[derive(Clone)]
pub(crate) struct Link {
    pub(crate) slot: Slot,
    /// The positions of the left and right node in [`Pattern::nodes`].
    pub(crate) ends: [usize; 2],
    /// From left to right; `None` is either.
    pub(crate) direction: Option<Direction>,
    pub(crate) tables: TableSet,
    /// The bounds of a variable length.
    pub(crate) length: Option<(usize, usize)>,
    pub(crate) shortest: Option<Shortest>,
    pub(crate) is_bound: bool,
    pub(crate) span: Span,
}

/// `p = (a)-[r]-(b)`.
#[derive(Clone)]
pub(crate) struct PathBinding {
    pub(crate) slot: Slot,
    /// The first node, then each link.
    pub(crate) elements: Vec<Slot>,
    pub(crate) span: Span,
}

#[derive(Clone, Default)]
pub(crate) struct Pattern {
    pub(crate) nodes: Vec<NodeElement>,
    pub(crate) links: Vec<Link>,
    pub(crate) paths: Vec<PathBinding>,
    /// The inline properties and the conjuncts of `WHERE`.
    pub(crate) predicates: Vec<Expression>,
}

impl PathBinding {
    pub(crate) fn to_expression(&self) -> Expression {
        let operands =
            self.elements.iter().map(|&slot| Expression::from_slot(slot, Type::Any, self.span));
        Expression::from_operation(Operation::Path, operands.collect(), Type::Path, self.span)
    }
}

impl Link {
    /// Lists the tables and directions that lead away from the end `side` (0 is left).
    pub(crate) fn list_sides(&self, side: usize) -> Vec<(usize, Direction)> {
        let directions = match self.direction {
            Some(direction) if side == 0 => vec![direction],
            Some(direction) => vec![reverse_direction(direction)],
            None => vec![Direction::Outgoing, Direction::Incoming],
        };
        let pair = |&table: &usize| directions.iter().map(move |&direction| (table, direction));
        self.tables.iter().flat_map(pair).collect()
    }
}

impl Pattern {
    /// Removes the tables that the endpoints of edge tables rule out, until nothing changes.
    pub(crate) fn narrow_tables(&mut self, catalog: &Catalog) {
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for link in
                self.links.iter_mut().filter(|link| link.length.is_none_or(|(min, _)| min > 0))
            {
                let is_single_hop = link.length.is_none();
                for side in 0..2 {
                    let [near, far] =
                        [side, 1 - side].map(|end| &self.nodes[link.ends[end]].tables);
                    let mut sides = link.list_sides(side);
                    sides.retain(|&(table, direction)| {
                        let table = &catalog.tables[table];
                        near.contains(&table.get_origin(direction))
                            && (!is_single_hop || far.contains(&table.get_neighbor(direction)))
                    });
                    let origins: Vec<_> = sides
                        .iter()
                        .map(|&(table, direction)| catalog.tables[table].get_origin(direction))
                        .collect();
                    let near = &mut self.nodes[link.ends[side]].tables;
                    let previous_count = near.len() + link.tables.len();
                    near.retain(|table| origins.contains(table));
                    if is_single_hop {
                        link.tables.retain(|table| sides.iter().any(|side| side.0 == *table));
                    }
                    has_changed |= near.len() + link.tables.len() < previous_count;
                }
            }
        }
    }

    /// Returns whether links connect the nodes at the two positions.
    pub(super) fn is_connected(&self, first: usize, second: usize) -> bool {
        let mut reached = vec![first];
        while let Some(link) = self
            .links
            .iter()
            .find(|link| reached.contains(&link.ends[0]) != reached.contains(&link.ends[1]))
        {
            reached.extend(link.ends);
        }
        reached.contains(&second)
    }
}

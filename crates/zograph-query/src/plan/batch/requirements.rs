//! The arrays that a program reads.

use zograph_graph::Direction;

use super::compile::Compiler;
use super::{
    Aggregation, BatchOperators, BatchStep, BuildKind, Scan, Side, VectorExpression, VectorKind,
};
use crate::columnar::Requirements;
use crate::function::aggregate::AggregateFunction;
use crate::plan::Slot;

struct Collector<'a> {
    compiler: &'a Compiler<'a>,
    requirements: Requirements,
}

impl Compiler<'_> {
    pub(super) fn list_requirements(
        &self,
        operators: &BatchOperators,
        outputs: &[VectorExpression],
    ) -> Requirements {
        let mut collector = Collector { compiler: self, requirements: Requirements::default() };
        collector.add_operators(operators);
        for build in &self.builds {
            collector.add_operators(&build.operators);
            match &build.kind {
                BuildKind::Rows(keys) => keys.iter().for_each(|key| collector.add_values(key)),
                BuildKind::Members => {}
                BuildKind::Degrees(sides) | BuildKind::Reachable(sides, _) => {
                    collector.add_sides(sides)
                }
            }
        }
        let sampled_filters = self.sampled_filters.iter().map(|(.., filter)| filter);
        outputs.iter().chain(sampled_filters).for_each(|it| collector.add_values(it));
        collector.requirements
    }
}

impl Collector<'_> {
    /// Adds what converts the IDs in `slot`, if it has any, to entities.
    fn add_entities(&mut self, slot: Slot, needs_row: bool) {
        let catalog = &self.compiler.plan.catalog;
        for &table in self.compiler.entities.get(&slot).into_iter().flatten() {
            match needs_row {
                true => self.requirements.add_rows(catalog, table),
                false => self.requirements.add_keys(catalog, table),
            }
        }
    }

    /// Adds what evaluates `expression` to values.
    fn add_values(&mut self, expression: &VectorExpression) {
        match expression.kind {
            VectorKind::Variable { slot, needs_row } => self.add_entities(slot, needs_row),
            _ => self.add_expression(expression),
        }
    }

    /// Adds what evaluates `expression`, where IDs may remain IDs.
    fn add_expression(&mut self, expression: &VectorExpression) {
        match &expression.kind {
            VectorKind::Property { columns, .. } => {
                for &(table, position) in columns {
                    self.requirements.add_table(table).columns.insert(position);
                }
            }
            VectorKind::OfTable(_) | VectorKind::InBuild(_) | VectorKind::SameEntity { .. } => {}
            VectorKind::IsNull { .. } => self.add_expression(&expression.operands[0]),
            kind => {
                if let VectorKind::Subquery { operators, .. } = kind {
                    self.add_operators(operators);
                }
                expression.operands.iter().for_each(|operand| self.add_values(operand));
            }
        }
    }

    fn add_sides(&mut self, sides: &[Side]) {
        for side in sides {
            self.requirements.add_adjacency(
                &self.compiler.plan.catalog,
                side.table,
                side.direction,
            );
        }
    }

    fn add_scan(&mut self, scan: &Scan) {
        for access in &scan.accesses {
            self.requirements.add_table(access.table);
            if !access.is_full_scan() {
                self.requirements.add_keys(&self.compiler.plan.catalog, access.table);
            }
        }
        scan.inputs.iter().for_each(|input| self.add_values(input));
        scan.equalities.iter().for_each(|equality| self.add_expression(&equality.operands[1]));
    }

    fn add_operators(&mut self, operators: &BatchOperators) {
        operators.iter().for_each(|operator| self.add_step(&operator.step, &operator.live));
    }

    fn add_step(&mut self, step: &BatchStep, live: &[Slot]) {
        let catalog = &self.compiler.plan.catalog;
        match step {
            BatchStep::Scan(scan) => self.add_scan(scan),
            BatchStep::Join { keys, .. } => keys.iter().for_each(|(key, _)| self.add_values(key)),
            BatchStep::Expand(expansion) | BatchStep::Count(expansion, _) => {
                self.add_sides(&expansion.sides)
            }
            BatchStep::Intersect(pair) => pair.iter().for_each(|it| self.add_sides(&it.sides)),
            BatchStep::Search(search) => {
                self.add_sides(&search.expansion.sides);
                if live.contains(&search.expansion.relationship) {
                    search
                        .expansion
                        .sides
                        .iter()
                        .for_each(|it| self.requirements.add_keys(catalog, it.table));
                }
            }
            BatchStep::Endpoints(endpoints) => {
                for &table in &endpoints.tables {
                    self.requirements.add_adjacency(catalog, table, Direction::Outgoing);
                }
            }
            BatchStep::Choose(first_steps, alternatives) => {
                first_steps.iter().for_each(|step| self.add_step(step, &[]));
                alternatives.iter().for_each(|operators| self.add_operators(operators));
            }
            BatchStep::Optional { operators, .. } => self.add_operators(operators),
            BatchStep::Resolve(slot) => self.add_entities(*slot, false),
            BatchStep::Project(_, value) => self.add_expression(value),
            BatchStep::Filter(value) | BatchStep::Unwind(_, value) => self.add_values(value),
            BatchStep::Aggregate(Aggregation { aggregates, .. }) => {
                for aggregate in
                    aggregates.iter().filter(|it| it.function != AggregateFunction::Count)
                {
                    aggregate.arguments.iter().for_each(|&slot| self.add_entities(slot, false));
                }
            }
            BatchStep::Rows(_, inputs) => {
                inputs.iter().for_each(|input| self.add_values(input));
                live.iter().for_each(|&slot| self.add_entities(slot, false));
            }
            BatchStep::Collapse
            | BatchStep::Distinct(_)
            | BatchStep::Sort(..)
            | BatchStep::Slice(_) => {}
        }
    }
}

//! Selection of the equalities on which a scan becomes a hash join.

use super::Planner;
use crate::parse::ast::BinaryOperator;
use crate::plan::{Expression, JoinKey, KeyAccess, Kind, Operation, Slot};

impl Planner<'_> {
    /// Lists the equalities between the rows that `accesses` bind to `slot` and the input row.
    /// There are none unless the accesses return the same rows for every input row.
    pub(super) fn list_join_keys(&self, slot: Slot, accesses: &[KeyAccess]) -> Vec<JoinKey> {
        let is_shared = |access: &KeyAccess| {
            access.is_constant() && !access.is_lookup(&self.catalog.tables[access.table])
        };
        if accesses.is_empty() || !accesses.iter().all(is_shared) {
            return Vec::new();
        }
        let create_key = |predicate: &Expression| {
            let (Kind::Strict(Operation::Binary(BinaryOperator::Equal)), [left, right]) =
                (&predicate.kind, predicate.operands.as_slice())
            else {
                return None;
            };
            let (build, probe) =
                [(left, right), (right, left)].into_iter().find(|(build, probe)| {
                    build.reads_slot(|other| other == slot)
                        && !build.reads_slot(|other| other != slot)
                        && probe.reads_slot(|_| true)
                        && self.is_known(probe)
                })?;
            (!predicate.is_random() && !predicate.has_subquery()).then(|| JoinKey {
                coercion: build.select_coercion(probe),
                build: build.clone(),
                probe: probe.clone(),
            })
        };
        self.predicates.iter().flatten().filter_map(create_key).collect()
    }
}

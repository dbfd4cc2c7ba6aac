//! Decides which tables and columns of the two sides of a merge are one object.
//!
//! Objects that share an identity are one. So are two that the sides have added under one name with
//! compatible definitions. The source is then translated into the IDs of the target, and the rest of
//! the merge matches by ID alone.

use zograph_commit::Result;
use zograph_graph::{IdTranslator, Identity, Schema, TableSchema};
use zograph_store::boxed_future;

use super::{
    changes::MergeStates,
    conflicts::{Conflicts, Sides},
    schema::Subject,
};
use crate::{Database, branches::OnConflict};

const SPLIT_CONFLICT: &str =
    "is one object on one side, which has merged it with another, and two on the other; drop one";
const SHARED_ID_CONFLICT: &str = "has another name on the other side, and an ID of format 1 that does \
    not tell whether both are one object; give them one name, or drop one";

/// Returns whether the only evidence that two objects are one is an equal hash of their first names.
fn share_only_name_hashes(source: &[Identity], target: &[Identity]) -> bool {
    source.iter().all(|identity| identity.is_name_hash() || !target.contains(identity))
}

/// Returns whether the rows of the two tables have keys with the same meaning.
fn has_equal_key(source: &TableSchema, target: &TableSchema) -> bool {
    let [source_key, target_key] = [source, target]
        .map(|table| table.get_key_columns().iter().map(|it| (&it.name, it.column_type)));
    source.endpoints == target.endpoints && source_key.eq(target_key)
}

/// Unifies the tables that both sides have added. Returns whether there were any.
fn unify_tables(schemas: Sides<&Schema>, translator: &mut IdTranslator) -> bool {
    let is_added = |table: &TableSchema, other_side: &Schema| {
        [schemas.base, other_side].iter().all(|schema| schema.find_table_by_id(table.id).is_none())
    };
    let mut has_unified = false;
    for source in schemas.source.list_tables() {
        if let Some(target) = schemas.target.find_table(&source.name)
            && source.id != target.id
            && is_added(source, schemas.target)
            && is_added(target, schemas.source)
            && has_equal_key(source, target)
        {
            translator.unify_tables(source.id, target.id);
            has_unified = true;
        }
    }
    has_unified
}

/// Lists the tables that both sides have with different definitions, each with that of the base.
fn list_differing_tables(
    schemas: Sides<&Schema>,
) -> impl Iterator<Item = (Option<&TableSchema>, [&TableSchema; 2])> {
    schemas.source.list_tables().iter().filter_map(move |source| {
        let target = schemas.target.find_table_by_id(source.id).filter(|it| *it != source)?;
        Some((schemas.base.find_table_by_id(source.id).map(|base| &**base), [&**source, &**target]))
    })
}

/// Unifies the columns that both sides have added to one table. Returns whether there were any.
fn unify_columns(schemas: Sides<&Schema>, translator: &mut IdTranslator) -> bool {
    let mut has_unified = false;
    for (base, [source, target]) in list_differing_tables(schemas) {
        let is_added = |id, other_side| {
            base.into_iter().chain([other_side]).all(|it| it.find_column_by_id(id).is_none())
        };
        for column in source.columns.iter().filter(|column| is_added(column.id, target)) {
            if let Some(other) = target.find_column(&column.name).map(|it| &target.columns[it])
                && is_added(other.id, source)
                && other.column_type == column.column_type
            {
                translator.unify_columns(source.id, column.id, other.id);
                // The base's list of dropped columns keeps the ID that the source's column had.
                if base.is_some_and(|base| base.dropped_column_ids.contains(&column.id)) {
                    translator.mark_column_restored(source.id, other.id);
                }
                has_unified = true;
            }
        }
    }
    has_unified
}

/// Reports the objects that the base lacks, and that have one ID of format 1 and two names. Each
/// side may have built its own object under the same temporary name.
fn report_shared_ids(schemas: Sides<&Schema>, conflicts: &mut Conflicts) {
    for (base, [source, target]) in list_differing_tables(schemas) {
        let mut report = |subject: Subject<'_>, [source, target]: [&str; 2]| {
            let names = Sides { base: None, source: Some(source), target: Some(target) };
            conflicts.report(|| subject.describe(names, SHARED_ID_CONFLICT));
        };
        if base.is_none()
            && source.name != target.name
            && share_only_name_hashes(&source.identities, &target.identities)
        {
            report(Subject::from_table(&target.name), [&source.name, &target.name]);
        }
        for column in &source.columns {
            if let Some(other) = target.find_column_by_id(column.id).map(|it| &target.columns[it])
                && other.name != column.name
                && base.is_none_or(|base| base.find_column_by_id(column.id).is_none())
                && share_only_name_hashes(&column.identities, &other.identities)
            {
                report(
                    Subject::from_column(&target.name, &other.name),
                    [&column.name, &other.name],
                );
            }
        }
    }
}

impl MergeStates {
    /// Unifies the objects that both sides have added under one name.
    pub(super) fn unify_added_objects(&mut self, translator: &mut IdTranslator) {
        // Edge tables can match only once their node tables have.
        for unify in [unify_tables, unify_tables, unify_columns] {
            if unify(self.get_schemas(), translator) {
                self.source.translate_ids(translator);
            }
        }
    }

    /// Fails with conflicts if the identities do not match the objects of the sides one to one.
    #[boxed_future]
    pub(super) async fn check_matching(&self, database: &Database) -> Result<()> {
        let conflicts = &mut Conflicts::new(OnConflict::Fail);
        if let Some((table, column)) = self.source.find_ambiguous_object() {
            let subject = match column {
                Some(column) => Subject::from_column(table, column),
                None => Subject::from_table(table),
            };
            conflicts.report(|| subject.describe_without_values(SPLIT_CONFLICT));
        }
        report_shared_ids(self.get_schemas(), conflicts);
        self.report_reused_ids(database, conflicts).await?;
        conflicts.check()
    }
}

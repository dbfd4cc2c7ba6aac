//! The merge base. After a criss-cross merge there are several, and the base is their own merge,
//! computed row by row on demand.
//!
//! That merge resolves no conflict. The property, row or definition on which the merge bases
//! conflict is *ambiguous*: it counts as changed on both sides. So are their differences in a unit or
//! a reference on which they conflict, and whatever depends on the order in which they are merged.

mod by_table;
mod definitions;
mod disputes;
mod opening;
mod orders;
mod own_commits;
mod replaced;
mod resolved;
mod schema;
mod verification;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use tokio::sync::OnceCell;
use zograph_commit::Result;
use zograph_graph::{ColumnSchema, Schema, TableId, TableSchema};

use self::{
    by_table::TableBases,
    disputes::Disputes,
    orders::UnitedBase,
    own_commits::OwnCommits,
    replaced::{has_item, remove_replaced_items},
    schema::merge_base_schemas,
    verification::VerifiedBase,
};
use super::{
    conflicts::Sides,
    drops::{DroppedItem, find_modified_items},
    rows::{BaseValue, RowMerger, RowState},
};
use crate::{
    Database,
    branches::{state::State, working_set::reserve_batch},
};

/// Bounds the number of states that one merge opens. Bases past it count as expired.
pub(in crate::branches) const MAX_BASE_DEPTH: usize = 8;

#[derive(Clone)]
pub(in crate::branches) enum Base {
    State(State),
    Merged(Arc<MergedBase>),
    United(Arc<UnitedBase>),
    Verified(Arc<VerifiedBase>),
    ByTable(Arc<TableBases>),
}

/// The merge of `left` and `right`.
pub(in crate::branches) struct MergedBase {
    /// If `None`, `left` and `right` have one schema, and a row in which they differ is unknown.
    base: Option<Base>,
    left: Base,
    right: State,
    /// The schemas of `base`, `right` (the source) and `left` (the target), without replaced items.
    input_schemas: Sides<Schema>,
    schema: Arc<Schema>,
    /// The tables and columns of `schema` that one merge base has dropped and another has changed.
    ambiguous_drops: BTreeSet<DroppedItem>,
    /// The tables and columns whose ID stands for an older object in `left` or `right`.
    replaced_items: BTreeSet<DroppedItem>,
    /// Those of `right` and of `left`.
    own_commits: [OwnCommits; 2],
    /// Every base of the merge bases was available.
    is_complete: bool,
    database: Database,
    /// Found at the first row that needs them.
    disputes: OnceCell<Disputes>,
}

/// One row in the inputs of a [`MergedBase`].
struct BaseInputs {
    base: BaseValue,
    left: BaseValue,
    right: Option<Bytes>,
}

/// One row in each [`MergedBase`] that has computed it, by the address of that base.
type KnownValues = BTreeMap<usize, BaseValue>;

/// Estimates the memory of the four schemas of a [`MergedBase`] whose result is `schema`.
fn estimate_schema_bytes(schema: &Schema) -> usize {
    let own_tables = schema.list_tables().iter().filter(|table| Arc::strong_count(table) == 1);
    let own_bytes = own_tables.map(|table| {
        size_of::<TableSchema>() + 2 * table.columns.len() * size_of::<ColumnSchema>()
    });
    4 * size_of_val(schema.list_tables()) + own_bytes.sum::<usize>()
}

impl Base {
    async fn merge(
        database: &Database,
        base: Option<Self>,
        left: Self,
        right: State,
        own_commits: [OwnCommits; 2],
    ) -> Result<Self> {
        let (empty, mut modified_items) = (Schema::default(), BTreeSet::new());
        let base_schema = base.as_ref().map_or(&empty, |base| base.get_schema());
        let schemas = Sides { base: base_schema, source: &right.schema, target: left.get_schema() };
        let has_equal_schemas = schemas.source == schemas.target;
        if let Some(base) = base.as_ref().filter(|_| !has_equal_schemas) {
            let sides = Sides { base, source: &Self::State(right.clone()), target: &left };
            modified_items = find_modified_items(database, sides).await?.into_keys().collect();
        }
        let is_unchanged = has_equal_schemas && schemas.base == schemas.source;
        let (input_schemas, replaced_items) = match is_unchanged {
            true => (schemas.map(Schema::clone), BTreeSet::new()),
            false => remove_replaced_items(schemas),
        };
        modified_items
            .retain(|item| ![*item, (item.0, None)].iter().any(|it| replaced_items.contains(it)));
        let (schema, mut ambiguous_drops) = match has_equal_schemas && replaced_items.is_empty() {
            true => (input_schemas.source.clone(), BTreeSet::new()),
            false => merge_base_schemas(input_schemas.as_ref(), &modified_items),
        };
        reserve_batch(size_of::<MergedBase>() + estimate_schema_bytes(&schema))?;
        let is_in_left = |item: &DroppedItem| has_item(&input_schemas.target, *item);
        ambiguous_drops.extend(left.list_ambiguous_drops().into_iter().filter(is_in_left));
        let schema = Arc::new(schema);
        let is_complete = left.is_complete() && base.as_ref().is_some_and(Self::is_complete);
        let merged = MergedBase {
            own_commits,
            is_complete,
            base,
            left,
            right,
            input_schemas,
            schema,
            ambiguous_drops,
            replaced_items,
            database: database.clone(),
            disputes: OnceCell::new(),
        };
        Ok(Self::Merged(Arc::new(merged)))
    }

    pub(super) fn get_schema(&self) -> &Schema {
        match self {
            Self::State(state) => &state.schema,
            Self::Merged(merged) => &merged.schema,
            Self::United(united) => &united.schema,
            Self::Verified(verified) => verified.get_schema(),
            Self::ByTable(bases) => &bases.schema,
        }
    }

    /// Lists the tables and columns of the schema that the base may lack.
    pub(super) fn list_ambiguous_drops(&self) -> BTreeSet<DroppedItem> {
        match self {
            Self::State(_) => BTreeSet::new(),
            Self::Merged(merged) => merged.ambiguous_drops.clone(),
            Self::United(united) => united.ambiguous_drops.clone(),
            Self::Verified(verified) => {
                &verified.base.list_ambiguous_drops() | &verified.ambiguous_drops
            }
            Self::ByTable(bases) => {
                let list_drops = |id| {
                    let drops = self.get_table_base(id).list_ambiguous_drops();
                    drops.into_iter().filter(move |item| item.0 == id)
                };
                bases.schema.list_tables().iter().flat_map(|table| list_drops(table.id)).collect()
            }
        }
    }

    /// Returns whether every base of the merge bases was available.
    pub(super) fn is_complete(&self) -> bool {
        match self {
            Self::State(_) => true,
            Self::Merged(merged) => merged.is_complete,
            Self::United(united) => united.is_complete,
            Self::Verified(verified) => verified.base.is_complete(),
            Self::ByTable(bases) => bases.list_bases().all(Self::is_complete),
        }
    }

    /// Lists the merge bases. A row that is equal in all of them has that value in this base.
    pub(super) fn list_states(&self) -> Vec<&State> {
        match self {
            Self::State(state) => vec![state],
            Self::Merged(merged) => [merged.left.list_states(), vec![&merged.right]].concat(),
            Self::United(united) => united.results[0].list_states(),
            Self::Verified(verified) => verified.base.list_states(),
            Self::ByTable(bases) => {
                let mut revisions = BTreeSet::new();
                let states = bases.list_bases().flat_map(Self::list_states);
                states.filter(|state| revisions.insert(&state.revision)).collect()
            }
        }
    }

    /// Returns the row `key` of the table `id`, encoded under this base's schema.
    pub(super) async fn get_value(&self, id: TableId, key: &[u8]) -> Result<BaseValue> {
        self.compute_value(id, key, &mut KnownValues::new()).await
    }

    /// If this base does not tell the owner of the row `key`, gives `row` its owners in the merge bases.
    pub(super) async fn add_possible_owners(
        &self,
        merger: &RowMerger,
        key: &[u8],
        row: &mut RowState,
    ) -> Result<()> {
        if !(row.is_base_unknown || row.has_ambiguous_owner) || merger.result.owner.is_none() {
            return Ok(());
        }
        let id = merger.result.id;
        for state in self.get_table_base(id).list_states() {
            let Some(table) = state.find_table(id) else { continue };
            let value = state.get_value(id, key).await?;
            let values = merger.convert_row(Some(table), key, value.as_deref())?;
            row.possible_owners.extend(values.and_then(|values| merger.encode_owner(&values)));
        }
        Ok(())
    }

    async fn compute_value(
        &self,
        id: TableId,
        key: &[u8],
        known: &mut KnownValues,
    ) -> Result<BaseValue> {
        match self {
            _ if self.get_schema().find_table_by_id(id).is_none() => Ok(BaseValue::Known(None)),
            Self::State(state) => Ok(BaseValue::Known(state.get_value(id, key).await?)),
            Self::ByTable(_) => {
                Box::pin(self.get_table_base(id).compute_value(id, key, known)).await
            }
            Self::Verified(verified) => verified.compute_value(id, key, known).await,
            Self::Merged(merged) => {
                let address = Arc::as_ptr(merged).addr();
                if !known.contains_key(&address) {
                    let value = merged.compute_value(id, key, known).await?;
                    known.insert(address, value);
                }
                Ok(known[&address].clone())
            }
            Self::United(united) => united.compute_value(id, key, known).await,
        }
    }
}

impl MergedBase {
    fn create_merger(&self, id: TableId) -> Result<RowMerger> {
        let tables = self.input_schemas.as_ref().map(|it| it.find_table_by_id(id).cloned());
        Ok(RowMerger { tables, result: Arc::clone(self.schema.get_table_by_id(id)?) })
    }

    async fn read_inputs(
        &self,
        merger: &RowMerger,
        key: &[u8],
        known: &mut KnownValues,
    ) -> Result<BaseInputs> {
        let (id, tables) = (merger.result.id, &merger.tables);
        let (left, right) = futures::try_join!(
            self.left.compute_value(id, key, known),
            self.right.get_value(id, key)
        )?;
        // A replaced table has rows under `id`, but is not in `tables`.
        let left = if tables.target.is_some() { left } else { BaseValue::Known(None) };
        let right = right.filter(|_| tables.source.is_some());
        let base = match &self.base {
            // The drop of a table that this base keeps has deleted no rows.
            _ if tables.source.is_none() || tables.target.is_none() => BaseValue::Known(None),
            Some(_) if tables.base.is_none() => BaseValue::Known(None),
            Some(base) => base.compute_value(id, key, known).await?,
            None => BaseValue::Unknown,
        };
        let mut inputs = BaseInputs { base, left, right };
        if inputs.base == BaseValue::Unknown && self.base.is_some() {
            inputs.base = self.infer_base(merger, key, &inputs).await?;
        }
        Ok(inputs)
    }

    /// Returns the row of a merge base whose own commits have not changed it, in the columns of `base`.
    async fn infer_base(
        &self,
        merger: &RowMerger,
        key: &[u8],
        inputs: &BaseInputs,
    ) -> Result<BaseValue> {
        let (
            Sides { base: Some(base), source: Some(source), target: Some(target) },
            BaseValue::Known(left),
        ) = (&merger.tables, &inputs.left)
        else {
            return Ok(BaseValue::Unknown);
        };
        let sides = [(source, &inputs.right), (target, left)];
        for ((table, value), own_commits) in sides.into_iter().zip(&self.own_commits) {
            if own_commits.preserve_row(&self.database, table, key).await? {
                let merger = RowMerger { result: Arc::clone(base), ..merger.clone() };
                let row = merger.convert_row(Some(table), key, value.as_deref())?;
                return Ok(BaseValue::Known(row.map(|row| base.encode_unlimited_value(&row))));
            }
        }
        Ok(BaseValue::Unknown)
    }

    fn compute_value<'a>(
        &'a self,
        id: TableId,
        key: &'a [u8],
        known: &'a mut KnownValues,
    ) -> BoxFuture<'a, Result<BaseValue>> {
        let get = async move {
            let (merger, mut disputes) = (self.create_merger(id)?, &Disputes::default());
            let inputs = self.read_inputs(&merger, key, known).await?;
            let may_differ = inputs.left.get_value() != inputs.right.as_deref()
                || merger.tables.source != merger.tables.target;
            if may_differ && self.may_have_disputes(&merger.result) {
                disputes = self.disputes.get_or_try_init(|| self.find_disputes().boxed()).await?;
            }
            let value = disputes.merge_row(&merger, key, &inputs)?;
            self.mark_replaced_values(&merger.result, key, value).await
        };
        get.boxed()
    }
}

//! The merge base. After a criss-cross merge there are several, and the base is their own merge,
//! computed row by row on demand.
//!
//! That merge resolves no conflict. The property, row or definition on which the merge bases
//! conflict is *ambiguous*: it counts as changed on both sides. So are their differences in a unit or
//! a reference on which they conflict, and nothing else.

mod disputes;
mod replaced;
mod resolved;
mod schema;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use tokio::sync::OnceCell;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{IdTranslator, Schema, TableId};

use self::{
    disputes::Disputes,
    replaced::{has_item, remove_replaced_items},
    schema::merge_base_schemas,
};
use super::{
    conflicts::Sides,
    drops::{DroppedItem, find_modified_items},
    rows::{BaseValue, RowMerger},
};
use crate::{
    Database,
    branches::{lineage::Ancestry, state::State},
};

/// Bounds the number of states that one merge opens. Bases past it count as expired.
pub(in crate::branches) const MAX_BASE_DEPTH: usize = 8;

pub(in crate::branches) enum Base {
    State(State),
    Merged(Box<MergedBase>),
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

impl Database {
    /// Opens the base whose ancestors are `common`, in the IDs of `translator`. Returns `None` if
    /// that set is empty.
    pub(in crate::branches) fn open_base<'a>(
        &'a self,
        common: Ancestry,
        depth: usize,
        translator: &'a mut IdTranslator,
    ) -> BoxFuture<'a, Result<Option<Base>>> {
        let open = async move {
            if depth > MAX_BASE_DEPTH {
                let message =
                    format!("a merge reads at most {MAX_BASE_DEPTH} levels of their bases");
                return Err(Error::new(ErrorCode::VersionExpired, message));
            }
            let mut states = self.find_merge_bases(&common).await?;
            states.iter_mut().for_each(|state| state.translate_ids(translator));
            let mut states = states.into_iter().peekable();
            let Some(first) = states.next() else { return Ok(None) };
            let mut ancestry = Ancestry::default();
            if states.peek().is_some() {
                ancestry = first.read_ancestry().await?;
            }
            let mut left = Base::State(first);
            for right in states {
                let right_ancestry = right.read_ancestry().await?;
                let common = ancestry.intersect(&right_ancestry);
                let base = match self.open_base(common, depth + 1, translator).await {
                    Err(mut error) if error.code == ErrorCode::VersionExpired => {
                        // Only their base tells whether one added a definition or the other
                        // dropped it.
                        if *left.get_schema() != *right.schema {
                            let revision = &right.revision;
                            error.message = format!(
                                "the schema of the merge base {revision} differs from that of \
                                 another, and their own base is unavailable: {}",
                                error.message
                            );
                            return Err(error);
                        }
                        None
                    }
                    result => result?,
                };
                ancestry.extend(&right_ancestry);
                left = Base::merge(self, base, left, right).await?;
            }
            Ok(Some(left))
        };
        open.boxed()
    }
}

impl Base {
    async fn merge(
        database: &Database,
        base: Option<Self>,
        left: Self,
        right: State,
    ) -> Result<Self> {
        let (empty, mut modified_items) = (Schema::default(), BTreeSet::new());
        if let Some(base) = &base {
            let sides = Sides { base, source: &Self::State(right.clone()), target: &left };
            modified_items = find_modified_items(database, sides).await?;
        }
        let base_schema = base.as_ref().map_or(&empty, |base| base.get_schema());
        let schemas = Sides { base: base_schema, source: &right.schema, target: left.get_schema() };
        let (input_schemas, replaced_items) = remove_replaced_items(schemas);
        modified_items
            .retain(|item| ![*item, (item.0, None)].iter().any(|it| replaced_items.contains(it)));
        let (schema, mut ambiguous_drops) =
            merge_base_schemas(input_schemas.as_ref(), &modified_items);
        let is_in_left = |item: &DroppedItem| has_item(&input_schemas.target, *item);
        ambiguous_drops.extend(left.list_ambiguous_drops().into_iter().filter(is_in_left));
        let schema = Arc::new(schema);
        let merged = MergedBase {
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
        Ok(Self::Merged(Box::new(merged)))
    }

    pub(super) fn get_schema(&self) -> &Schema {
        match self {
            Self::State(state) => &state.schema,
            Self::Merged(merged) => &merged.schema,
        }
    }

    /// Lists the tables and columns of the schema that the base may lack.
    pub(super) fn list_ambiguous_drops(&self) -> BTreeSet<DroppedItem> {
        match self {
            Self::State(_) => BTreeSet::new(),
            Self::Merged(merged) => merged.ambiguous_drops.clone(),
        }
    }

    /// Returns whether every base of the merge bases was available.
    pub(super) fn is_complete(&self) -> bool {
        match self {
            Self::State(_) => true,
            Self::Merged(merged) => {
                merged.left.is_complete() && merged.base.as_ref().is_some_and(Self::is_complete)
            }
        }
    }

    /// Lists the merge bases. A row that is equal in all of them has that value in this base.
    pub(super) fn list_states(&self) -> Vec<&State> {
        match self {
            Self::State(state) => vec![state],
            Self::Merged(merged) => [merged.left.list_states(), vec![&merged.right]].concat(),
        }
    }

    /// Returns the row `key` of the table `id`, encoded under this base's schema.
    pub(super) async fn get_value(&self, id: TableId, key: &[u8]) -> Result<BaseValue> {
        match self {
            _ if self.get_schema().find_table_by_id(id).is_none() => Ok(BaseValue::Known(None)),
            Self::State(state) => Ok(BaseValue::Known(state.get_value(id, key).await?)),
            Self::Merged(merged) => merged.get_value(id, key).await,
        }
    }
}

impl MergedBase {
    fn create_merger(&self, id: TableId) -> Result<RowMerger> {
        let tables = self.input_schemas.as_ref().map(|it| it.find_table_by_id(id).cloned());
        Ok(RowMerger { tables, result: Arc::clone(self.schema.get_table_by_id(id)?) })
    }

    async fn read_inputs(&self, merger: &RowMerger, key: &[u8]) -> Result<BaseInputs> {
        let (id, tables) = (merger.result.id, &merger.tables);
        let (left, right) =
            futures::try_join!(self.left.get_value(id, key), self.right.get_value(id, key))?;
        // A replaced table has rows under `id`, but is not in `tables`.
        let left = if tables.target.is_some() { left } else { BaseValue::Known(None) };
        let right = right.filter(|_| tables.source.is_some());
        let base = match &self.base {
            // The drop of a table that this base keeps has deleted no rows.
            _ if tables.source.is_none() || tables.target.is_none() => BaseValue::Known(None),
            Some(_) if tables.base.is_none() => BaseValue::Known(None),
            Some(base) => base.get_value(id, key).await?,
            None => BaseValue::Unknown,
        };
        Ok(BaseInputs { base, left, right })
    }

    fn get_value<'a>(&'a self, id: TableId, key: &'a [u8]) -> BoxFuture<'a, Result<BaseValue>> {
        let get = async move {
            let (merger, mut disputes) = (self.create_merger(id)?, &Disputes::default());
            let inputs = self.read_inputs(&merger, key).await?;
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

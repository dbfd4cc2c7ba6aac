//! The merge base. After a criss-cross merge there are several, and the base is their own merge,
//! computed row by row on demand.

use std::{collections::BTreeSet, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{Schema, TableId};

use super::{
    conflicts::{Conflicts, Sides},
    rows::{BaseValue, RowMerger},
    schema::SchemaMerger,
};
use crate::{
    Database,
    branches::{OnConflict, lineage::Ancestry, state::State},
};

/// Bounds the number of states that one merge opens. Bases past it count as expired.
pub(in crate::branches) const MAX_BASE_DEPTH: usize = 8;

pub(super) enum Base {
    State(State),
    Merged(Box<MergedBase>),
}

/// The merge of `left` and `right`.
pub(super) struct MergedBase {
    /// If `None`, `left` and `right` have one schema, and a row in which they differ is unknown.
    base: Option<Base>,
    left: Base,
    right: State,
    schema: Arc<Schema>,
    has_schema_conflict: bool,
}

impl Database {
    /// Opens the base whose ancestors are `common`. Returns `None` if that set is empty.
    pub(super) fn open_base(
        &self,
        common: Ancestry,
        depth: usize,
    ) -> BoxFuture<'_, Result<Option<Base>>> {
        let open = async move {
            if depth > MAX_BASE_DEPTH {
                let message =
                    format!("a merge reads at most {MAX_BASE_DEPTH} levels of their bases");
                return Err(Error::new(ErrorCode::VersionExpired, message));
            }
            let mut states = self.find_merge_bases(&common).await?.into_iter().peekable();
            let Some(first) = states.next() else { return Ok(None) };
            let mut ancestry = Ancestry::default();
            if states.peek().is_some() {
                ancestry = first.read_ancestry().await?;
            }
            let mut left = Base::State(first);
            for right in states {
                let right_ancestry = right.read_ancestry().await?;
                let common = ancestry.intersect(&right_ancestry);
                let base = match self.open_base(common, depth + 1).await {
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
                left = Base::merge(base, left, right);
            }
            Ok(Some(left))
        };
        open.boxed()
    }
}

impl Base {
    fn merge(base: Option<Self>, left: Self, right: State) -> Self {
        let empty = Schema::default();
        let base_schema = base.as_ref().map_or(&empty, |base| base.get_schema());
        let schemas = Sides { base: base_schema, source: &right.schema, target: left.get_schema() };
        let conflicts = &mut Conflicts::new(OnConflict::Fail);
        let schema = SchemaMerger { schemas, modified_items: &BTreeSet::new(), conflicts }.merge();
        let has_schema_conflict = !conflicts.is_empty() || left.has_schema_conflict();
        let schema = Arc::new(schema);
        Self::Merged(Box::new(MergedBase { base, left, right, schema, has_schema_conflict }))
    }

    pub(super) fn get_schema(&self) -> &Schema {
        match self {
            Self::State(state) => &state.schema,
            Self::Merged(merged) => &merged.schema,
        }
    }

    /// Returns whether the merge bases have conflicting schemas.
    pub(super) fn has_schema_conflict(&self) -> bool {
        matches!(self, Self::Merged(merged) if merged.has_schema_conflict)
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
    fn get_value<'a>(&'a self, id: TableId, key: &'a [u8]) -> BoxFuture<'a, Result<BaseValue>> {
        let get = async move {
            let left = match self.left.get_value(id, key).await? {
                BaseValue::Known(left) => left,
                value => return Ok(value),
            };
            let right = self.right.get_value(id, key).await?;
            let base = match &self.base {
                Some(base) => base.get_value(id, key).await?,
                None => BaseValue::Unknown,
            };
            let base_schema = self.base.as_ref().map(Base::get_schema);
            let schemas = Sides {
                base: base_schema,
                source: Some(&*self.right.schema),
                target: Some(self.left.get_schema()),
            };
            let tables = schemas.map(|schema| schema?.find_table_by_id(id).cloned());
            let merger = RowMerger { tables, result: Arc::clone(self.schema.get_table_by_id(id)?) };
            let conflicts = &mut Conflicts::new(OnConflict::Fail);
            let row =
                merger.merge_row(key, &base, [right.as_deref(), left.as_deref()], conflicts)?;
            if !conflicts.is_empty() {
                return Ok(if base == BaseValue::Unknown { base } else { BaseValue::Ambiguous });
            }
            Ok(BaseValue::Known(row.map(|row| merger.result.encode_value(&row)).transpose()?))
        };
        get.boxed()
    }
}

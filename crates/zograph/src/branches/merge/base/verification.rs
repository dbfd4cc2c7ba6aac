//! Compares the merge of several bases with what the two sides had after they had merged those.
//!
//! A side that has also merged earlier versions of a base can have got another value than the merge
//! of the bases has. A later change to the latter would then look like no change, and be undone. So
//! a value is ambiguous if a side had another one before its own commits changed it.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use futures::future::try_join_all;
use parking_lot::Mutex;
use zograph_commit::Result;
use zograph_graph::{ColumnSchema, Direction, TableId, TableSchema, Value};
use zograph_store::boxed_future;

use super::{Base, KnownValues, own_commits::OwnCommits};
use crate::{
    Database,
    branches::{
        merge::rows::{BaseValue, RowMerger},
        state::State,
    },
    history::Revision,
};

/// A side with more own commits is not examined, because their log is read.
const MAX_COMMIT_COUNT: u64 = 100_000;

/// One row in the columns of a side. A column that a state lacks is `None`, and so is every column
/// of a row that it lacks.
type RowValues = Vec<Option<Value>>;

/// The two sides of a merge or a diff.
pub(super) struct MergeSides {
    database: Database,
    /// Each side with its own commits.
    sides: [(State, OwnCommits); 2],
    /// Whether a state descends from all merge bases of a table.
    descent_flags: Mutex<BTreeMap<(Revision, TableId), bool>>,
}

/// The merge of several bases, with further ambiguous values.
pub(in crate::branches) struct VerifiedBase {
    pub(super) base: Base,
    sides: Arc<MergeSides>,
}

impl MergeSides {
    pub(super) fn new(database: &Database, [first, second]: [&State; 2]) -> Arc<Self> {
        let [second_commits, first_commits] =
            OwnCommits::create_pair(&Arc::from([first.clone(), second.clone()]), 1);
        let sides = [(first.clone(), first_commits), (second.clone(), second_commits)];
        Arc::new(Self { database: database.clone(), sides, descent_flags: Mutex::default() })
    }
}

impl Base {
    /// Returns this base of `sides` with their verification.
    pub(super) fn with_verification(&self, sides: &Arc<MergeSides>) -> Self {
        match self {
            Self::State(_) => self.clone(),
            Self::ByTable(bases) => bases.map_bases(|base| base.with_verification(sides)),
            base => {
                let verified = VerifiedBase { base: base.clone(), sides: Arc::clone(sides) };
                Self::Verified(Arc::new(verified))
            }
        }
    }
}

fn share_identity(left: &ColumnSchema, right: &ColumnSchema) -> bool {
    left.identities.iter().any(|identity| right.identities.contains(identity))
}

/// Returns `table` with the identities that it and its columns have before any of `spans`. A restore
/// can have separated objects that a merge had made one.
fn add_earlier_identities<'a>(
    table: &'a TableSchema,
    spans: &[[State; 2]],
) -> Cow<'a, TableSchema> {
    let mut result = Cow::Borrowed(table);
    for [before, _] in spans {
        let earlier = before.find_table_by_identities(&table.identities);
        let Some(earlier) = earlier.filter(|earlier| *earlier != table) else { continue };
        let result = result.to_mut();
        result.identities.extend(&earlier.identities);
        for column in &mut result.columns {
            if let Some(other) = earlier.columns.iter().find(|it| share_identity(it, column)) {
                column.identities.extend(&other.identities);
            }
        }
    }
    result
}

/// Reads the row `key` of `table` in `state`, which has its own IDs.
async fn read_row(state: &State, table: &TableSchema, key: &[u8]) -> Result<RowValues> {
    let mut values = vec![None; table.columns.len()];
    if let Some(stored) = state.find_table_by_identities(&table.identities)
        && let Some(value) = state.get_value(stored.id, key).await?
    {
        let row = stored.decode_row(Direction::Outgoing, key, &value)?;
        for (index, (column, value)) in stored.columns.iter().zip(row).enumerate() {
            let is_same = |other| share_identity(other, column);
            let key_index = (index < stored.key_column_count).then_some(index);
            if let Some(index) = key_index.or_else(|| table.columns.iter().position(is_same)) {
                values[index] = Some(value);
            }
        }
    }
    Ok(values)
}

impl VerifiedBase {
    #[boxed_future]
    pub(super) async fn compute_value(
        &self,
        id: TableId,
        key: &[u8],
        known: &mut KnownValues,
    ) -> Result<BaseValue> {
        let [first, second] = self.sides.sides.each_ref().map(|side| side.0.get_value(id, key));
        let (mut value, first, second) =
            futures::try_join!(self.base.compute_value(id, key, known), first, second)?;
        let is_unchanged = [first, second].into_iter().all(|it| value == BaseValue::Known(it));
        if is_unchanged || value == BaseValue::Unknown {
            return Ok(value);
        }
        let states = self.base.list_states();
        let reads = (0..states.len()).map(|index| states[index].get_value(id, key));
        if try_join_all(reads).await?.windows(2).all(|pair| pair[0] == pair[1]) {
            return Ok(value);
        }
        let table = self.base.get_schema().get_table_by_id(id)?;
        for (side, commits) in &self.sides.sides {
            value = self.compare_side(table, key, value, side, commits).await?;
        }
        Ok(value)
    }

    /// Makes `value`, the row `key` of `table`, ambiguous where `side` had another before `commits`.
    #[boxed_future]
    async fn compare_side(
        &self,
        table: &Arc<TableSchema>,
        key: &[u8],
        value: BaseValue,
        side: &State,
        commits: &OwnCommits,
    ) -> Result<BaseValue> {
        let Some(side_table) = side.find_table(table.id) else { return Ok(value) };
        let database = &self.sides.database;
        let history = commits.find_history(&side_table.identities).await?;
        let Some(history) = history.filter(|it| it.count_commits() <= MAX_COMMIT_COUNT) else {
            return Ok(value);
        };
        // A single merge has combined the bases themselves.
        let summary = history.summarize_log(database).await?;
        if summary.is_none_or(|summary| summary.merge_count < 2) {
            return Ok(value);
        }
        let Some(spans) = history.open_spans(database).await? else { return Ok(value) };
        let (span_table, mut changes) = (add_earlier_identities(side_table, spans), Vec::new());
        for states in spans {
            let [before, after] = states.each_ref().map(|it| read_row(it, &span_table, key));
            let (before, after) = futures::try_join!(before, after)?;
            changes.extend((before != after).then_some((&states[0], before, after)));
        }
        changes.sort_by_key(|(state, ..)| state.to_ancestor().1.commit_count);

        let merger = RowMerger::for_table(table);
        let base_row = merger.convert_row(Some(table), key, value.get_value())?;
        let (side_row, mut columns) = (read_row(side, side_table, key).await?, Vec::new());
        // The first column, which is part of the key, stands for the existence of the row.
        for index in [0].into_iter().chain(table.key_column_count..table.columns.len()) {
            let column_id = table.columns[index].id;
            let side_index =
                if index == 0 { Some(0) } else { side_table.find_column_by_id(column_id) };
            let Some(side_index) = side_index else { continue };
            let differs_from_base = |row: &RowValues| {
                let (own, base) =
                    (row[side_index].as_ref(), base_row.as_ref().map(|it| &it[index]));
                match index {
                    0 => own != base && !value.may_be_absent(),
                    _ => own.zip(base).is_some_and(|(own, base)| own != base),
                }
            };
            let mut column_changes =
                changes.iter().filter(|(_, before, after)| before[side_index] != after[side_index]);
            let original_row = column_changes.clone().next().map_or(&side_row, |change| &change.1);
            let mut is_different = differs_from_base(original_row);
            // A change that precedes the merge of a base tells nothing about the merge of all.
            while is_different && let Some((state, ..)) = column_changes.next() {
                is_different = self.descends_from_bases(state, side_table).await?;
            }
            // A resolution is a change too, and counts as one while the side differs from the base.
            if is_different && differs_from_base(&side_row) {
                is_different = !history.may_have_resolved_conflict(database).await?;
            }
            if is_different && index == 0 {
                return Ok(BaseValue::create_ambiguous(table));
            } else if is_different {
                columns.push(column_id);
            }
        }
        Ok(match base_row.filter(|_| columns.iter().any(|id| !value.is_ambiguous(*id))) {
            Some(row) => {
                let ids = table.columns.iter().map(|column| column.id);
                let ids = ids.filter(|id| columns.contains(id) || value.is_ambiguous(*id));
                BaseValue::from_row(table, row, ids.collect(), value.may_be_absent())
            }
            None => value,
        })
    }

    /// Returns whether `state` has `table`, and every merge base is an ancestor of that.
    async fn descends_from_bases(&self, state: &State, table: &TableSchema) -> Result<bool> {
        let (flags, flag_key) = (&self.sides.descent_flags, (state.revision.clone(), table.id));
        if let Some(&is_descendant) = flags.lock().get(&flag_key) {
            return Ok(is_descendant);
        }
        let states = Arc::from_iter(self.base.list_states().into_iter().chain([state]).cloned());
        let [_, base_commits] = OwnCommits::create_pair(&states, states.len() - 1);
        let missing = base_commits.find_history(&table.identities).await?;
        let is_descendant = missing.is_some_and(|history| history.count_commits() == 0)
            && state.find_table_by_identities(&table.identities).is_some();
        flags.lock().insert(flag_key, is_descendant);
        Ok(is_descendant)
    }
}

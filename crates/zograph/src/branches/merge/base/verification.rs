//! Compares the merge of several bases with what the two sides had after they had merged those.
//!
//! A side that has also merged earlier versions of a base can have got another value than the merge
//! of the bases has. A later change to the latter would then look like no change, and be undone. So
//! a value is ambiguous if a side had another one before its own commits changed it. If those commits
//! are many or unavailable, the versions of the row in the side and in the bases can rule that out. Otherwise
//! more of them are read, and the value is unknown if one has expired or they are still too many.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::try_join_all;
use parking_lot::Mutex;
use zograph_commit::Result;
use zograph_graph::{
    ColumnId, ColumnSchema, Direction, IdTranslator, Schema, TableId, TableSchema, Value,
};
use zograph_store::boxed_future;

use super::{
    Base, KnownValues,
    definitions::EarlierSchemas,
    own_commits::{History, LastWrite, MAX_COMMIT_COUNT, OwnCommits, TableRow},
};
use crate::{
    Database,
    branches::{
        merge::{
            drops::DroppedItem,
            overlap::Overlap,
            rows::{BaseValue, RowMerger},
            units::UnitHashes,
        },
        state::State,
    },
    history::Revision,
};

/// One row in the columns of a side. A column that a state lacks is `None`, and so is every column
/// of a row that it lacks.
type RowValues = Vec<Option<Value>>;

/// The two sides of a merge or a diff.
pub(super) struct MergeSides {
    pub(super) database: Database,
    /// Each side with its own commits.
    pub(super) sides: [(State, OwnCommits); 2],
    /// The results of [`VerifiedBase::count_commits_after_bases`].
    commit_counts: Mutex<BTreeMap<(Revision, TableId), Option<u64>>>,
    /// The rows in which the bases differ. Their base depends on the present values and the commits of the sides.
    dependent_rows: Mutex<UnitHashes>,
}

/// The merge of several bases, with further ambiguous values and definitions.
pub(in crate::branches) struct VerifiedBase {
    pub(super) base: Base,
    pub(super) sides: Arc<MergeSides>,
    /// The commits of one merge base that another lacks, by their indexes.
    base_commits: Mutex<BTreeMap<[usize; 2], Arc<OwnCommits>>>,
    /// `None` if it is that of `base`.
    pub(super) schema: Option<Schema>,
    /// In addition to those of `base`.
    pub(super) ambiguous_drops: BTreeSet<DroppedItem>,
    /// The tables with a definition that is ambiguous only because own commits are unavailable.
    pub(super) unverified_tables: BTreeSet<TableId>,
}

/// The own commits of one side in one table.
pub(super) enum SideHistory {
    /// A single merge has combined the bases themselves.
    SingleMerge,
    /// The states around its spans are open.
    Available(Arc<History>),
    /// It has too many spans to keep them open, or some have expired. `None` if not even the ranges of the
    /// commits are known.
    Unavailable(Option<Arc<History>>),
}

/// How the own commits of a side have changed one value.
pub(super) struct ValueChanges<'a> {
    /// The side now differs from the base.
    is_different: bool,
    /// The state before each change, whether it had the table, and whether it differed from the base.
    changes: Vec<(&'a State, bool, bool)>,
}

impl<'a> ValueChanges<'a> {
    pub(super) fn new(is_different: bool) -> Self {
        Self { is_different, changes: Vec::new() }
    }

    pub(super) fn add_change(&mut self, before: &'a State, has_table: bool, was_different: bool) {
        self.changes.push((before, has_table, was_different));
    }
}

impl MergeSides {
    pub(super) fn new(database: &Database, [first, second]: [&State; 2]) -> Arc<Self> {
        let [second_commits, first_commits] =
            OwnCommits::create_pair(&Arc::from([first.clone(), second.clone()]), 1);
        let sides = [(first.clone(), first_commits), (second.clone(), second_commits)];
        Arc::new(Self {
            database: database.clone(),
            sides,
            commit_counts: Mutex::default(),
            dependent_rows: Mutex::default(),
        })
    }
}

impl Base {
    /// Returns this base of `sides`, which have the IDs of `translator`, with their verification.
    #[boxed_future]
    pub(super) async fn with_verification(
        &self,
        sides: &Arc<MergeSides>,
        translator: &IdTranslator,
    ) -> Result<Self> {
        let schemas = &mut EarlierSchemas { translator, schemas: BTreeMap::new() };
        let Self::ByTable(bases) = self else {
            return self.verify_tables(sides, self.list_table_ids(), schemas).await;
        };
        let (mut ids, mut overrides) = (bases.default.list_table_ids(), BTreeMap::new());
        for (&id, base) in &bases.overrides {
            ids.remove(&id);
            overrides.insert(id, base.verify_tables(sides, [id].into(), schemas).await?);
        }
        Ok(bases.default.verify_tables(sides, ids, schemas).await?.with_overrides(overrides))
    }

    /// Returns whether the definition of the table `id` may be ambiguous although only one side has
    /// changed it.
    pub(in crate::branches) fn is_definition_unverified(&self, id: TableId) -> bool {
        matches!(self.get_table_base(id), Self::Verified(it) if it.unverified_tables.contains(&id))
    }

    /// Returns the rows that have been read so far, and whose base a later commit of a side can change.
    pub(in crate::branches::merge) fn take_dependent_rows(&self) -> UnitHashes {
        match self {
            Self::Verified(verified) => std::mem::take(&mut verified.sides.dependent_rows.lock()),
            Self::ByTable(bases) => {
                bases.list_bases().fold(UnitHashes::default(), |mut rows, base| {
                    rows.extend(base.take_dependent_rows());
                    rows
                })
            }
            _ => UnitHashes::default(),
        }
    }

    /// Lists the tables of all merge bases, if there are several.
    fn list_table_ids(&self) -> BTreeSet<TableId> {
        let states = if matches!(self, Self::State(_)) { Vec::new() } else { self.list_states() };
        states.iter().flat_map(|state| state.schema.list_tables()).map(|table| table.id).collect()
    }

    async fn verify_tables(
        &self,
        sides: &Arc<MergeSides>,
        ids: BTreeSet<TableId>,
        schemas: &mut EarlierSchemas<'_>,
    ) -> Result<Self> {
        if matches!(self, Self::State(_)) {
            return Ok(self.clone());
        }
        let (base, sides) = (self.clone(), Arc::clone(sides));
        let (base_commits, schema, ambiguous_drops, unverified_tables) = Default::default();
        let mut verified =
            VerifiedBase { base, sides, base_commits, schema, ambiguous_drops, unverified_tables };
        verified.verify_definitions(ids, schemas).await?;
        Ok(Self::Verified(Arc::new(verified)))
    }
}

fn share_identity(left: &ColumnSchema, right: &ColumnSchema) -> bool {
    left.identities.iter().any(|identity| right.identities.contains(identity))
}

/// Returns `table` with the identities that it and its columns have in `base` and before any of `spans`. The
/// other side can have made two objects one, and a restore can have separated them.
fn add_earlier_identities<'a>(
    table: &'a TableSchema,
    base: &TableSchema,
    spans: &[[State; 2]],
) -> Cow<'a, TableSchema> {
    let mut result = Cow::Borrowed(table);
    let tables =
        spans.iter().filter_map(|[before, _]| before.find_table_by_identities(&table.identities));
    for earlier in tables.chain([base]).filter(|earlier| *earlier != table) {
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

async fn find_overlap<'a>(
    database: &Database,
    history: Option<&'a History>,
) -> Result<Option<&'a Overlap>> {
    match history {
        Some(history) => history.find_overlap(database).await,
        None => Ok(None),
    }
}

fn decode_base_row(table: &TableSchema, key: &[u8], value: &BaseValue) -> Result<RowValues> {
    Ok(match value.get_value() {
        Some(value) => {
            table.decode_row(Direction::Outgoing, key, value)?.into_iter().map(Some).collect()
        }
        None => vec![None; table.columns.len()],
    })
}

/// Lists the columns of `table` that `side` has too, with their positions in both. The first column,
/// which is part of the key, stands for the existence of the row.
fn list_compared_columns(table: &TableSchema, side: &TableSchema) -> Vec<(usize, usize)> {
    let indexes = table.key_column_count..table.columns.len();
    let find_in_side =
        |index: usize| Some((index, side.find_column_by_id(table.columns[index].id)?));
    [(0, 0)].into_iter().chain(indexes.filter_map(find_in_side)).collect()
}

/// Returns `value`, the row `key` of `table`, with the further ambiguous `columns`. The first column of
/// `table` stands for the existence of the row.
fn mark_columns(
    table: &Arc<TableSchema>,
    key: &[u8],
    value: BaseValue,
    columns: &[ColumnId],
) -> Result<BaseValue> {
    let may_be_absent = value.may_be_absent() || columns.contains(&table.columns[0].id);
    let ids = table.get_value_columns().iter().map(|column| column.id);
    if may_be_absent && value.get_value().is_none() {
        return Ok(BaseValue::create_ambiguous(table));
    } else if may_be_absent == value.may_be_absent()
        && ids.clone().all(|id| !columns.contains(&id) || value.is_ambiguous(id))
    {
        return Ok(value);
    }
    let row = RowMerger::for_table(table).convert_row(Some(table), key, value.get_value())?;
    let ids = ids.filter(|id| columns.contains(id) || value.is_ambiguous(*id)).collect();
    Ok(row.map_or(value, |row| BaseValue::from_row(table, row, ids, may_be_absent)))
}

impl VerifiedBase {
    pub(super) fn get_schema(&self) -> &Schema {
        self.schema.as_ref().unwrap_or_else(|| self.base.get_schema())
    }

    #[boxed_future]
    pub(super) async fn compute_value(
        &self,
        id: TableId,
        key: &[u8],
        known: &mut KnownValues,
    ) -> Result<BaseValue> {
        let table = self.get_schema().get_table_by_id(id)?;
        let [first, second] = self.sides.sides.each_ref().map(|side| side.0.get_value(id, key));
        let (mut value, first, second) =
            futures::try_join!(self.compute_merged_value(table, key, known), first, second)?;
        if value == BaseValue::Unknown {
            return Ok(value);
        }
        let states = self.base.list_states();
        let reads = (0..states.len()).map(|index| states[index].get_value(id, key));
        if try_join_all(reads).await?.windows(2).all(|pair| pair[0] == pair[1]) {
            return Ok(value);
        }
        self.sides.dependent_rows.lock().insert_within_limit(id, key);
        if [first, second].into_iter().all(|it| value == BaseValue::Known(it)) {
            return Ok(value);
        }
        let (database, mut unverified_sides) = (&self.sides.database, Vec::new());
        let merged = value.clone();
        for (index, (side, commits)) in self.sides.sides.iter().enumerate() {
            let Some(side_table) = side.find_table(id) else { continue };
            match self.open_history(commits, side_table).await? {
                SideHistory::SingleMerge => {}
                SideHistory::Available(history) => {
                    let spans = history.open_spans(database).await?.unwrap_or_default();
                    let columns =
                        self.compare_side(table, key, &merged, side, (&history, spans)).await?;
                    value = mark_columns(table, key, value, &columns)?;
                }
                SideHistory::Unavailable(history) => unverified_sides.push((index, history)),
            }
        }
        for (index, history) in unverified_sides {
            let (side, history) = (&self.sides.sides[index].0, history.as_deref());
            if !self.may_have_had_other_row(table, key, &value, index, history).await? {
                continue;
            }
            let Some((history, spans)) = self.open_all_spans(history).await? else {
                return Ok(BaseValue::Unknown);
            };
            let columns = self.compare_side(table, key, &merged, side, (history, spans)).await?;
            value = mark_columns(table, key, value, &columns)?;
        }
        Ok(value)
    }

    /// Returns the row `key` of `base` under `table`, which can have definitions that `base` lacks.
    async fn compute_merged_value(
        &self,
        table: &Arc<TableSchema>,
        key: &[u8],
        known: &mut KnownValues,
    ) -> Result<BaseValue> {
        let Some(merged_table) = self.base.get_schema().find_table_by_id(table.id) else {
            let mut values = Vec::new();
            for state in self.base.list_states() {
                if let Some(version) = state.schema.find_table_by_id(table.id) {
                    values.push((version, BaseValue::Known(state.get_value(table.id, key).await?)));
                }
            }
            return RowMerger::for_table(table).unite_bases(key, &values);
        };
        let value = self.base.compute_value(table.id, key, known).await?;
        let added_columns = &table.columns[merged_table.columns.len()..];
        mark_columns(table, key, value, &Vec::from_iter(added_columns.iter().map(|it| it.id)))
    }

    /// Returns whether the value of `row` in a side cannot depend on the versions that its own commits `side`
    /// have merged. That needs merges that have not combined two changes of the row. If their log entries
    /// cannot tell, it holds if they have seen writes of only one base. `writer_indexes` are those of the bases
    /// that have the merged value.
    #[boxed_future]
    pub(super) async fn is_order_irrelevant(
        &self,
        row: &TableRow<'_>,
        writer_indexes: Vec<usize>,
        side: Option<&History>,
    ) -> Result<bool> {
        let (database, states) = (&self.sides.database, self.base.list_states());
        if let Some(Overlap { changed, has_several_bases, .. }) =
            find_overlap(database, side).await?
        {
            if !has_several_bases && !changed.may_contain(row.table, row.key) {
                return Ok(true);
            } else if row.key.is_some() && changed.has_entry(row.table, row.key) {
                return Ok(false);
            }
        }
        'writers: for writer_index in writer_indexes {
            for index in (0..states.len()).filter(|index| *index != writer_index) {
                let state = states[index];
                if row.key.is_some() && state.find_table(row.table.id).is_none() {
                    continue;
                }
                let create = || Arc::new(OwnCommits::from_difference(state, states[writer_index]));
                let commits = Arc::clone(
                    self.base_commits.lock().entry([index, writer_index]).or_insert_with(create),
                );
                match commits.find_history(&row.table.identities).await? {
                    Some(it) if it.hides_writes(database, state, row, side).await? => {}
                    _ => continue 'writers,
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Returns `history` without its limit on merges, and the states around its spans, if those are available.
    pub(super) async fn open_all_spans<'a>(
        &self,
        history: Option<&'a History>,
    ) -> Result<Option<(&'a History, &'a [[State; 2]])>> {
        let Some(history) = history.and_then(History::remove_merge_limit) else { return Ok(None) };
        Ok(history.open_spans(&self.sides.database).await?.map(|spans| (history, spans)))
    }

    pub(super) async fn open_history(
        &self,
        commits: &OwnCommits,
        table: &TableSchema,
    ) -> Result<SideHistory> {
        let database = &self.sides.database;
        let Some(history) = commits.find_history(&table.identities).await? else {
            return Ok(SideHistory::Unavailable(None));
        };
        if history.count_commits() <= MAX_COMMIT_COUNT {
            if history.summarize_log(database).await?.is_some_and(|it| it.merge_count < 2) {
                return Ok(SideHistory::SingleMerge);
            } else if history.open_spans(database).await?.is_some() {
                return Ok(SideHistory::Available(history));
            }
        }
        Ok(SideHistory::Unavailable(Some(history)))
    }

    /// Lists the columns that `side` has changed to `value` in the `spans` of `history`, or in which only
    /// merges have made it differ. Any other value of its own is a change whatever it had before.
    #[boxed_future]
    async fn compare_side(
        &self,
        table: &Arc<TableSchema>,
        key: &[u8],
        value: &BaseValue,
        side: &State,
        (history, spans): (&History, &[[State; 2]]),
    ) -> Result<Vec<ColumnId>> {
        let (side_table, base_row) =
            (side.schema.get_table_by_id(table.id)?, decode_base_row(table, key, value)?);
        let (span_table, mut row_changes) =
            (add_earlier_identities(side_table, table, spans), Vec::new());
        let (snapshot, tree) = side.locate_rows(table.id);
        let row_version = snapshot.get(tree, key).await?.map(|cell| cell.version);
        for states in spans {
            let [old_table, new_table] =
                states.each_ref().map(|it| it.find_table_by_identities(&span_table.identities));
            // The last write of the row precedes the span.
            if row_version.is_some_and(|version| version <= states[0].revision.version)
                && states[0].get_segment() == side.get_segment()
                && old_table.is_some_and(|it| it.id == side.get_stored_id(table.id))
                && old_table == new_table
            {
                continue;
            }
            let [before, after] = states.each_ref().map(|it| read_row(it, &span_table, key));
            let (before, after) = futures::try_join!(before, after)?;
            row_changes.extend((before != after).then_some((&states[0], before, after)));
        }
        let (side_row, mut columns) = (read_row(side, side_table, key).await?, Vec::new());
        let mut changed_indexes = BTreeSet::new();
        for (index, side_index) in list_compared_columns(table, side_table) {
            // The earlier values of a row that the side lacks do not matter.
            if index > 0 && side_row[0].is_none() {
                break;
            }
            let differs_from_base = |row: &RowValues| {
                let (own, base) = (row[side_index].as_ref(), base_row[index].as_ref());
                own != base && (index == 0 || own.and(base).is_some())
            };
            let is_different = differs_from_base(&side_row);
            let mut changes = ValueChanges::new(is_different);
            // The version of the last change of each incarnation, and whether the side has its result.
            let mut last_changes = BTreeMap::new();
            for (state, before, after) in &row_changes {
                if before[side_index] != after[side_index] {
                    let has_table =
                        state.find_table_by_identities(&span_table.identities).is_some();
                    changes.add_change(state, has_table, differs_from_base(before));
                    let change =
                        (state.revision.version, after[side_index] == side_row[side_index]);
                    let last_change = last_changes.entry(state.to_ancestor().0).or_insert(change);
                    *last_change = change.max(*last_change);
                }
            }
            // Then a merge has given the side its value, whatever its changes were before.
            let is_merged = is_different
                && changes.changes.iter().all(|&(_, has_table, _)| has_table)
                && last_changes.values().all(|&(_, has_result)| !has_result);
            changed_indexes.extend(is_different.then_some(index));
            if !is_merged && (is_different || !self.had_other_value(side_table, changes).await?) {
                continue;
            }
            // A resolution is a change too, and counts as one while the side differs from the base.
            let database = &self.sides.database;
            if !(is_different && history.has_resolved_row(database, &span_table, key).await?) {
                columns.push(table.columns[index].id);
            }
        }
        if columns.contains(&table.columns[0].id) && !value.may_be_absent() {
            // A side that has inserted the row again has also written its values that equal the base's.
            let indexes = (1..table.columns.len()).filter(|it| !changed_indexes.contains(it));
            columns.extend(indexes.map(|index| table.columns[index].id));
        }
        Ok(columns)
    }

    /// Like [`Self::compare_side`], without the earlier versions of the side with `side_index`. Where the
    /// bases disagree and the sides differ, that side may have kept the value of one base, or may have
    /// written `value` itself. Both need a value that depends on the order of merges.
    #[boxed_future]
    async fn may_have_had_other_row(
        &self,
        table: &TableSchema,
        key: &[u8],
        value: &BaseValue,
        side_index: usize,
        history: Option<&History>,
    ) -> Result<bool> {
        let [side, other] = [side_index, 1 - side_index].map(|index| &self.sides.sides[index].0);
        let Some(tables) = side.find_table(table.id).zip(other.find_table(table.id)) else {
            return Ok(false);
        };
        let (side_row, other_row) =
            futures::try_join!(read_row(side, table, key), read_row(other, table, key))?;
        let (base_row, mut versions) = (decode_base_row(table, key, value)?, Vec::new());
        for (base_index, state) in self.base.list_states().into_iter().enumerate() {
            if state.find_table(table.id).is_some() {
                versions.push((base_index, read_row(state, table, key).await?));
            }
        }
        let (database, row) = (&self.sides.database, &TableRow { table, key: Some(key) });
        let last_write = match history {
            Some(history) => {
                history
                    .classify_last_write(database, side, &TableRow { table: tables.0, ..*row })
                    .await?
            }
            None => LastWrite::Unknown,
        };
        let mut columns = list_compared_columns(table, tables.0);
        columns.retain(|&(index, _)| {
            let (id, own) = (table.columns[index].id, &side_row[index]);
            let has_base_value = match index {
                0 => !value.may_be_absent(),
                _ => !value.is_ambiguous(id) && tables.1.find_column_by_id(id).is_some(),
            };
            let may_have_differed = match *own == base_row[index] {
                true => !last_write.is_common(),
                // Only the tombstone of an own commit shows which value that commit has changed.
                false if own.is_none() && last_write == LastWrite::Own => false,
                false => {
                    other_row[index] == base_row[index]
                        && versions.iter().any(|(_, version)| version[index] == *own)
                }
            };
            has_base_value && may_have_differed && *own != other_row[index]
        });
        let is_disputed = |&(index, _): &(usize, usize)| {
            versions.windows(2).any(|it| it[0].1[index] != it[1].1[index])
        };
        if !columns.iter().all(is_disputed) {
            // Where the bases agree, only a resolution can have given the side another value.
            let overlap = find_overlap(database, history).await?;
            if overlap.is_none_or(|overlap| !overlap.may_have_resolved(table, key)) {
                columns.retain(is_disputed);
            }
        }
        if columns.is_empty() {
            return Ok(false);
        }
        versions.retain(|(_, it)| columns.iter().all(|&(index, _)| it[index] == base_row[index]));
        let writer_indexes = versions.into_iter().map(|(base_index, _)| base_index).collect();
        Ok(!self.is_order_irrelevant(row, writer_indexes, history).await?)
    }

    /// Returns whether a side differed from the base once it had merged all bases, before `changes`.
    pub(super) async fn had_other_value(
        &self,
        table: &TableSchema,
        ValueChanges { is_different, changes }: ValueChanges<'_>,
    ) -> Result<bool> {
        if changes.iter().all(|&(.., was_different)| !was_different)
            && !(changes.is_empty() && is_different)
        {
            return Ok(false);
        }
        // The first change has the fewest ancestors in `table`. Those of the whole state omit partial merges.
        let mut order_keys = Vec::new();
        for (state, has_table, was_different) in changes {
            match self.count_commits_after_bases(state, table).await? {
                Some(commit_count) if has_table => order_keys.push((commit_count, !was_different)),
                // A change that precedes the merge of a base tells nothing about the merge of all.
                _ => return Ok(false),
            }
        }
        Ok(order_keys.into_iter().min().is_none_or(|(_, was_equal)| !was_equal))
    }

    /// Counts the ancestors of `state` in `table` that no merge base has. Returns `None` unless every merge
    /// base is one of its ancestors.
    async fn count_commits_after_bases(
        &self,
        state: &State,
        table: &TableSchema,
    ) -> Result<Option<u64>> {
        let (counts, count_key) = (&self.sides.commit_counts, (state.revision.clone(), table.id));
        if let Some(&count) = counts.lock().get(&count_key) {
            return Ok(count);
        }
        let states = Arc::from_iter(self.base.list_states().into_iter().chain([state]).cloned());
        let [own_commits, base_commits] = OwnCommits::create_pair(&states, states.len() - 1);
        let (missing, mut count) = (base_commits.find_history(&table.identities).await?, None);
        if missing.is_some_and(|history| history.count_commits() == 0) {
            count = own_commits.find_history(&table.identities).await?.map(|it| it.count_commits());
        }
        counts.lock().insert(count_key, count);
        Ok(count)
    }
}

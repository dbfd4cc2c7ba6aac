//! The writes of the benchmarks. A write ID determines its changes, so the log can be replayed.

mod indexer;

use std::ops::Range;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde_json::{Value, json};

use crate::dataset::{Dataset, Group, JsonRow, Key, Member, TableIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub(crate) enum WriteKind {
    /// 10 rows in 3 tables: a file, 3 symbols and 6 references, with Zipf keys.
    Small,
    /// A guard on a file, its symbols with an indexed name, replaced edges and a shared counter:
    /// 20 rows on average, with a heavy tail.
    Indexer,
    /// Adds 1 to a column of the same row every time.
    Increment,
    /// Replaces the rows of one file: 2,000 rows in 8 tables.
    ReplaceFile,
    /// Updates 5 rows and deletes 5 rows of the table that `compaction` rewrites.
    #[value(skip)]
    Churn,
    /// Rewrites 2,000 rows of the same table, as one fragment.
    #[value(skip)]
    Fragment,
    /// A bulk load of new symbols with their calls.
    #[value(skip)]
    Load { row_count: u32 },
    /// Updates up to 500 rows all over each table, so that a compaction has to rewrite all tables.
    #[value(skip)]
    Scatter,
    /// 1,000 rows that are written on a fork and merged.
    #[value(skip)]
    Merge,
    /// The notes that one agent commits on its fork. The low half of the seed selects their keys.
    #[value(skip)]
    Notes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Write {
    pub kind: WriteKind,
    pub seed: u64,
    /// For an indexer commit, `read_generation` at its creation; otherwise 0.
    pub generation: i64,
}

pub(crate) enum Change {
    /// A precondition of the commit, which changes nothing.
    RequireRevisionBelow(Group, i64),
    Upsert(Group, Member),
    InsertIfAbsent(Group, Member),
    Increment(Group),
    DeleteNode(Group),
    ReplaceEdges(Group, Vec<Member>),
}

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Mutation {
    Upsert { table: &'static str, row: JsonRow },
    InsertIfAbsent { table: &'static str, row: JsonRow },
    Update { table: &'static str, key: JsonRow, set: Value, increment: Value },
    Delete { table: &'static str, key: JsonRow, detach: bool },
    ReplaceEdges { table: &'static str, from: Key, rows: Vec<JsonRow> },
}

/// Rows that `Churn` and `Fragment` write. They lie beyond the initial rows and have no edges.
const CHURN_ROW_COUNT: u32 = 10_000;
pub(crate) const CHURN_TABLE: &str = "ConfigKey";
const NOTES_PER_AGENT: u32 = 3;
/// The node and its edge.
pub(crate) const CHANGES_PER_NOTE: usize = 2;

/// Returns the current generation of indexer commits: the Unix time in microseconds.
pub(crate) fn read_generation() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

impl Write {
    pub(crate) fn new(kind: WriteKind, seed: u64) -> Self {
        let generation = if kind == WriteKind::Indexer { read_generation() } else { 0 };
        Self { kind, seed, generation }
    }

    /// The random part comes first, because real write IDs are not sequential.
    pub(crate) fn format_id(self) -> String {
        let kind = match self.kind {
            WriteKind::Small => "small",
            WriteKind::Indexer => &format!("indexer-{}", self.generation),
            WriteKind::Increment => "increment",
            WriteKind::ReplaceFile => "file",
            WriteKind::Churn => "churn",
            WriteKind::Fragment => "fragment",
            WriteKind::Merge => "merge",
            WriteKind::Notes => "notes",
            WriteKind::Scatter => "scatter",
            WriteKind::Load { row_count } => return format!("{:016x}-{row_count}", self.seed),
        };
        format!("{:016x}-{kind}", self.seed)
    }

    pub(crate) fn parse_id(write_id: &str) -> Option<Self> {
        let (seed, kind) = write_id.split_once('-').filter(|(seed, _)| seed.len() == 16)?;
        let (kind, generation) = kind.split_once('-').unwrap_or((kind, "0"));
        let kind = match kind {
            "indexer" => WriteKind::Indexer,
            "small" => WriteKind::Small,
            "increment" => WriteKind::Increment,
            "file" => WriteKind::ReplaceFile,
            "churn" => WriteKind::Churn,
            "fragment" => WriteKind::Fragment,
            "merge" => WriteKind::Merge,
            "notes" => WriteKind::Notes,
            "scatter" => WriteKind::Scatter,
            row_count => WriteKind::Load { row_count: row_count.parse().ok()? },
        };
        let seed = u64::from_str_radix(seed, 16).ok()?;
        Some(Self { kind, seed, generation: generation.parse().ok()? })
    }
}

impl Change {
    pub(crate) fn get_group(&self) -> Group {
        match *self {
            Self::RequireRevisionBelow(group, _)
            | Self::Upsert(group, _)
            | Self::InsertIfAbsent(group, _)
            | Self::Increment(group)
            | Self::DeleteNode(group)
            | Self::ReplaceEdges(group, _) => group,
        }
    }
}

fn sample_offsets(count: u32, random: &mut SmallRng) -> Range<u32> {
    let start = random.random_range(0..1 << 31);
    start..start + count
}

/// A dataset, and the tables of it that the benchmarks read and write.
pub(crate) struct Workload {
    pub dataset: Dataset,
    pub file: TableIndex,
    pub symbol: TableIndex,
    pub references: TableIndex,
    pub calls: TableIndex,
    pub defines: TableIndex,
    imports: TableIndex,
    parameter: TableIndex,
    team: TableIndex,
    note: TableIndex,
    note_about: TableIndex,
    churn: TableIndex,
    /// The edge tables that leave a file, with their row counts in a file replacement.
    file_edges: [(TableIndex, usize); 4],
}

impl Workload {
    pub(crate) fn new(dataset: Dataset) -> Result<Self> {
        let find = |name| dataset.find_table(name);
        Ok(Self {
            file: find("File")?,
            symbol: find("Symbol")?,
            references: find("References")?,
            calls: find("Calls")?,
            defines: find("Defines")?,
            imports: find("Imports")?,
            parameter: find("Parameter")?,
            team: find("Team")?,
            note: find("AgentNote")?,
            note_about: find("NoteAbout")?,
            churn: find(CHURN_TABLE)?,
            file_edges: [
                (find("References")?, 1100),
                (find("Defines")?, 200),
                (find("Imports")?, 60),
                (find("FileDependsOn")?, 19),
            ],
            dataset,
        })
    }

    pub(crate) fn generate_changes(&self, write: Write) -> Vec<Change> {
        let random = &mut SmallRng::seed_from_u64(write.seed);
        // The value identifies the write, so a row that a wrong write produced never matches.
        let value = (write.seed >> 24).cast_signed();
        let upsert_node = |group| Change::Upsert(group, Member { value, ..Member::default() });
        let dataset = &self.dataset;
        let mut changes = Vec::with_capacity(10);
        match write.kind {
            WriteKind::Small => {
                let file = dataset.sample_popular(self.file, random);
                changes.push(upsert_node(file));
                while changes.len() < 4 {
                    let symbol = dataset.sample_popular(self.symbol, random);
                    if changes.iter().all(|change| change.get_group() != symbol) {
                        changes.push(upsert_node(symbol));
                    }
                }
                changes.extend((0..6).map(|ordinal| {
                    let target = dataset.sample_popular(self.symbol, random).index;
                    let group = Group { table: self.references, ..file };
                    Change::Upsert(group, Member { target, ordinal, value })
                }));
            }
            WriteKind::Indexer => return self.generate_indexer_changes(write.generation, random),
            WriteKind::Increment => changes.push(Change::Increment(self.get_counter())),
            WriteKind::ReplaceFile => {
                let file = dataset.sample_popular(self.file, random);
                changes.push(upsert_node(file));
                let mut replace_edges = |group, row_count| {
                    Change::ReplaceEdges(group, dataset.generate_rows(group, row_count, random))
                };
                for (table, row_count) in self.file_edges {
                    changes.push(replace_edges(Group { table, ..file }, row_count));
                }
                let list_owned_groups = |table, count: u32| {
                    let group_count = dataset.count_groups(table);
                    let indexes = (0..count).map(move |offset| file.index * count + offset);
                    indexes.map(move |index| Group { table, index: index % group_count })
                };
                changes.extend(list_owned_groups(self.symbol, 200).map(upsert_node));
                changes.extend(list_owned_groups(self.parameter, 120).map(upsert_node));
                changes.extend(
                    list_owned_groups(self.calls, 100).map(|group| replace_edges(group, 3)),
                );
            }
            WriteKind::Churn => changes.extend((0..10).map(|position| {
                let group = self.get_new_group(self.churn, random.random_range(0..CHURN_ROW_COUNT));
                if position < 5 { upsert_node(group) } else { Change::DeleteNode(group) }
            })),
            WriteKind::Fragment => changes.extend((0..CHURN_ROW_COUNT / 5).map(|position| {
                upsert_node(
                    self.get_new_group(self.churn, position * 5 + random.random_range(0..5)),
                )
            })),
            WriteKind::Load { row_count } => {
                let tables = (self.symbol, self.calls);
                let offsets = sample_offsets(row_count / 5, random);
                self.push_new_nodes(&mut changes, tables, offsets, 4, random);
            }
            WriteKind::Scatter => {
                for table in dataset.list_tables() {
                    let first_rank = u64::from(random.random::<u32>());
                    for offset in 0..dataset.count_groups(table).min(500) {
                        let group = dataset.permute_rank(table, first_rank + u64::from(offset));
                        let members = dataset.generate_rows(group, 1, random).into_iter();
                        changes.extend(
                            members.map(|member| Change::Upsert(group, Member { value, ..member })),
                        );
                    }
                }
            }
            WriteKind::Merge => {
                let offsets = sample_offsets(500, random);
                self.push_new_nodes(&mut changes, (self.note, self.note_about), offsets, 1, random);
            }
            WriteKind::Notes => {
                let start = write.seed as u32 % (1 << 29) * NOTES_PER_AGENT;
                let offsets = start..start + NOTES_PER_AGENT;
                self.push_new_nodes(&mut changes, (self.note, self.note_about), offsets, 1, random);
            }
        }
        changes
    }

    /// Returns the row that all increments share.
    fn get_counter(&self) -> Group {
        Group { table: self.team, index: 0 }
    }

    /// Returns a group beyond the initial rows of `table`.
    fn get_new_group(&self, table: TableIndex, offset: u32) -> Group {
        Group { table, index: self.dataset.count_groups(table) + offset }
    }

    /// Appends the new nodes at `offsets` in unsorted order, each with `degree` edges to symbols.
    fn push_new_nodes(
        &self,
        changes: &mut Vec<Change>,
        (node_table, edge_table): (TableIndex, TableIndex),
        offsets: Range<u32>,
        degree: u32,
        random: &mut SmallRng,
    ) {
        let node_count = offsets.len() as u64;
        for position in 0..node_count {
            let offset = position * crate::dataset::PERMUTATION_PRIME % node_count;
            let node = self.get_new_group(node_table, offsets.start + offset as u32);
            let value = random.random_range(1..2000);
            changes.push(Change::Upsert(node, Member { value, ..Member::default() }));
            for ordinal in 0..degree {
                let target = self.dataset.sample_popular(self.symbol, random).index;
                let group = Group { table: edge_table, ..node };
                changes.push(Change::Upsert(group, Member { target, ordinal, value }));
            }
        }
    }

    /// Returns the body of the `/v1/commit` request that applies `changes` to `branch`.
    pub(crate) fn encode_commit(&self, branch: &str, write_id: &str, changes: &[Change]) -> Bytes {
        #[derive(Serialize)]
        struct Request<'a> {
            branch: &'a str,
            write_id: &'a str,
            #[serde(skip_serializing_if = "Vec::is_empty")]
            preconditions: Vec<Value>,
            mutations: Vec<Mutation>,
        }
        let preconditions = changes.iter().filter_map(|change| self.build_guard(change)).collect();
        let mutations = changes.iter().filter_map(|change| self.build_mutation(change)).collect();
        let mut body = Vec::with_capacity(3072);
        // Writing to a vector cannot fail, and every map key is a string.
        let _ = serde_json::to_writer(
            &mut body,
            &Request { branch, write_id, preconditions, mutations },
        );
        body.into()
    }

    fn build_guard(&self, change: &Change) -> Option<Value> {
        let Change::RequireRevisionBelow(group, revision) = *change else { return None };
        let (table, key) =
            (self.dataset.get_table(group.table).name, self.dataset.build_key(group));
        Some(json!({"table": table, "key": {"key": key}, "less_than": {"revision": revision}}))
    }

    fn build_mutation(&self, change: &Change) -> Option<Mutation> {
        let (dataset, group) = (&self.dataset, change.get_group());
        let table = dataset.get_table(group.table).name;
        let build_key = || JsonRow { key: Some(dataset.build_key(group)), ..JsonRow::default() };
        Some(match change {
            Change::RequireRevisionBelow(..) => return None,
            Change::InsertIfAbsent(_, member) => {
                Mutation::InsertIfAbsent { table, row: dataset.build_row(group, *member) }
            }
            Change::Upsert(_, member) => {
                Mutation::Upsert { table, row: dataset.build_row(group, *member) }
            }
            Change::Increment(_) => {
                let increment = json!({"revision": 1});
                Mutation::Update { table, key: build_key(), set: json!({}), increment }
            }
            Change::DeleteNode(_) => Mutation::Delete { table, key: build_key(), detach: false },
            Change::ReplaceEdges(_, members) => {
                let build_row =
                    |&member| JsonRow { from: None, ..dataset.build_row(group, member) };
                let rows = members.iter().map(build_row).collect();
                Mutation::ReplaceEdges { table, from: dataset.build_key(group), rows }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    pub(super) fn count_rows(changes: &[Change]) -> usize {
        let row_counts = changes.iter().map(|change| match change {
            Change::RequireRevisionBelow(..) => 0,
            Change::ReplaceEdges(_, members) => members.len(),
            _ => 1,
        });
        row_counts.sum()
    }

    fn count_rows_and_tables(kind: WriteKind) -> (usize, usize) {
        let workload = Workload::new(Dataset::new(0.01, 1).unwrap()).unwrap();
        let write = Write::new(kind, 42);
        assert_eq!(Write::parse_id(&write.format_id()), Some(write));
        let changes = workload.generate_changes(write);
        let tables: HashSet<_> = changes.iter().map(|change| change.get_group().table).collect();
        (count_rows(&changes), tables.len())
    }

    #[test]
    fn writes_have_the_documented_sizes() {
        assert_eq!(count_rows_and_tables(WriteKind::Small), (10, 3));
        assert_eq!(count_rows_and_tables(WriteKind::ReplaceFile), (2000, 8));
        assert_eq!(count_rows_and_tables(WriteKind::Merge), (1000, 2));
        assert_eq!(count_rows_and_tables(WriteKind::Load { row_count: 5000 }), (5000, 2));
    }
}

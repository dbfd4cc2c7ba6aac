//! Turns the writes of a merge job, to many trees and in any order, into runs.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use futures::future::try_join_all;
use zograph_commit::Result;
use zograph_store::Task;
use zograph_table::{FileNamer, KeyRange, Run, TableStore, TombstonePolicy, TreeId};

use crate::load::{Record, RecordBuffer};

/// The most bytes that wait to be sorted, and likewise that are being sorted and written.
const MAX_BUFFERED_BYTES: usize = 32 << 20;
/// Rows that arrive in key order are written at this size, since their runs need no merge.
const ASCENDING_RUN_BYTES: usize = 8 << 20;
/// More runs of one tree are merged into one before they are published.
const MAX_RUN_COUNT: usize = 4;
const RUN_MERGE_PARALLELISM: usize = 4;

/// Stands for the units of a job, whose runs are never published. No tree has this ID.
pub(super) const UNIT_TREE: TreeId = TreeId(0);

/// Writes by tree. No key is written twice, except in [`UNIT_TREE`].
#[derive(Default)]
pub(super) struct TreeWrites(BTreeMap<TreeId, RecordBuffer>);

impl TreeWrites {
    pub(super) fn insert(&mut self, tree: TreeId, key: &[u8], value: Option<&[u8]>) {
        self.0.entry(tree).or_default().push(Record { key, value, origin: 0 });
    }
}

#[derive(Default)]
struct BufferedTree {
    records: RecordBuffer,
    is_unordered: bool,
}

struct WrittenRun {
    tree: TreeId,
    run: Run,
    first_key: Bytes,
    last_key: Bytes,
}

pub(super) struct RunBuffer<'a> {
    tables: &'a TableStore,
    namer: &'a FileNamer,
    trees: BTreeMap<TreeId, BufferedTree>,
    /// Each with the size of its records.
    pending_runs: VecDeque<(Task<Result<Option<WrittenRun>>>, usize)>,
    runs: Vec<WrittenRun>,
}

impl<'a> RunBuffer<'a> {
    pub(super) fn new(tables: &'a TableStore, namer: &'a FileNamer) -> Self {
        let (trees, pending_runs, runs) = Default::default();
        Self { tables, namer, trees, pending_runs, runs }
    }

    pub(super) async fn add_writes(&mut self, writes: TreeWrites) -> Result<()> {
        for (id, records) in writes.0 {
            let tree = self.trees.entry(id).or_default();
            for record in records.iterate_from(0) {
                tree.is_unordered |= tree.records.last().is_some_and(|last| last.key > record.key);
                tree.records.push(record);
            }
            if !tree.is_unordered && tree.records.get_byte_count() >= ASCENDING_RUN_BYTES {
                self.start_run(id).await?;
            }
        }
        loop {
            let sizes = self.trees.iter().map(|(id, tree)| (tree.records.get_byte_count(), *id));
            let total_bytes: usize = sizes.clone().map(|size| size.0).sum();
            match sizes.max().filter(|_| total_bytes >= MAX_BUFFERED_BYTES) {
                Some((_, largest_id)) => self.start_run(largest_id).await?,
                None => return Ok(()),
            }
        }
    }

    async fn start_run(&mut self, id: TreeId) -> Result<()> {
        while self.pending_runs.iter().map(|pending| pending.1).sum::<usize>() >= MAX_BUFFERED_BYTES
            && let Some((run, _)) = self.pending_runs.pop_front()
        {
            self.runs.extend(run.await?);
        }
        let tree = self.trees.remove(&id).unwrap_or_default();
        let byte_count = tree.records.get_byte_count();
        let run = write_run(self.tables.clone(), self.namer.clone(), id, tree);
        self.pending_runs.push_back((self.tables.store().runtime().spawn(run), byte_count));
        Ok(())
    }

    /// Returns the runs of each tree, whose keys are disjoint.
    pub(super) async fn finish(mut self) -> Result<BTreeMap<TreeId, Vec<Run>>> {
        while let Some(&id) = self.trees.keys().next() {
            self.start_run(id).await?;
        }
        while let Some((run, _)) = self.pending_runs.pop_front() {
            self.runs.extend(run.await?);
        }
        self.runs.sort_by(|left, right| left.first_key.cmp(&right.first_key));
        // The runs of a chain ascend without overlap. Its key is the last of them all.
        let mut chains = BTreeMap::<TreeId, Vec<(Bytes, Vec<Run>)>>::new();
        for WrittenRun { tree, run, first_key, last_key } in self.runs {
            let chains = chains.entry(tree).or_default();
            match chains.iter_mut().find(|chain| chain.0 < first_key) {
                Some(chain) => {
                    chain.0 = last_key;
                    chain.1.push(run);
                }
                None => chains.push((last_key, vec![run])),
            }
        }
        let (tables, namer) = (self.tables, self.namer);
        let join_runs = |(tree, chains): (TreeId, Vec<(Bytes, Vec<Run>)>)| async move {
            let runs = chains.into_iter().map(|(_, runs)| tables.concatenate_runs(namer, runs));
            let mut runs = Vec::from_iter(try_join_all(runs).await?.into_iter().flatten());
            if runs.len() > MAX_RUN_COUNT {
                let (range, tombstones) = (KeyRange::all(), TombstonePolicy::Keep);
                let run = tables.merge_runs(namer, &runs, range, tombstones, RUN_MERGE_PARALLELISM);
                runs = Vec::from_iter(run.await?);
            }
            Result::<_>::Ok((tree, runs))
        };
        Ok(try_join_all(chains.into_iter().map(join_runs)).await?.into_iter().collect())
    }
}

async fn write_run(
    tables: TableStore,
    namer: FileNamer,
    id: TreeId,
    BufferedTree { mut records, is_unordered }: BufferedTree,
) -> Result<Option<WrittenRun>> {
    let mut writer = tables.create_writer(&namer);
    let encode = move || -> Result<_> {
        let (mut first_key, mut last_key) = (None, Vec::new());
        let push_record = |record: Record<'_>| {
            if id == UNIT_TREE && record.key == last_key {
                return Ok(());
            }
            first_key.get_or_insert_with(|| Bytes::copy_from_slice(record.key));
            record.key.clone_into(&mut last_key);
            // The commit replaces the version.
            writer.push(record.key, record.value, 1)
        };
        match is_unordered {
            true => records.drain_sorted(push_record)?,
            false => records.iterate_from(0).try_for_each(push_record)?,
        }
        Ok((writer, first_key.unwrap_or_default(), last_key.into()))
    };
    let (writer, first_key, last_key) = tables.store().runtime().run_blocking(encode).await?;
    Ok(writer.finish().await?.map(|run| WrittenRun { tree: id, run, first_key, last_key }))
}

//! Builds the arrays of one table that the cache lacks.

use std::sync::Arc;

use futures::TryStreamExt;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zograph_graph::Direction;
use zograph_table::{KeyRange, Reservation};

use super::adjacency::KeyIndex;
use super::cache::{ArrayKind, Reserved};
use super::decoder::ColumnBuilder;
use super::loader::{Content, DIRECTIONS, LoadError, Summaries, Summary, TableState};
use super::parts::{KeyOutput, TableScan};
use super::{Adjacency, ChunkReader, Loader, Sender, TableRequirement};
use crate::catalog::Table;

impl Loader {
    fn reserve(&self, byte_count: usize) -> Result<Reservation, LoadError> {
        let mut reservation = self.cache.create_reservation();
        self.cache
            .resize(&mut reservation, byte_count)
            .then_some(reservation)
            .ok_or(LoadError::Oversized)
    }

    /// If a node table `is_endpoint`, a scan of it also builds the index of its keys.
    pub(super) async fn load_table(
        &self,
        table: &Arc<Table>,
        requirement: &TableRequirement,
        is_endpoint: bool,
        summaries: &Summaries,
    ) -> Result<TableState, LoadError> {
        let content = self.identify_content(table);
        let mut state = self.find_arrays(table, &content, requirement, summaries);
        let needs_reversal =
            |state: &TableState| requirement.adjacency[1] && state.arrays.adjacency[1].is_none();
        if state.needs_scan(requirement) || needs_reversal(&state) {
            let lock = self.cache.get_build_lock(table.get_primary_tree());
            let _guard = lock.lock().await;
            state = self.find_arrays(table, &content, requirement, summaries);
            if state.needs_scan(requirement) {
                let builds_index = is_endpoint && state.summary.is_none();
                self.scan_table(table, &content, requirement, builds_index, summaries, &mut state)
                    .await?;
            }
            if needs_reversal(&state)
                && let Some(outgoing) = &state.arrays.adjacency[0]
                && let Some(key) =
                    self.create_adjacency_key(table, &content, Direction::Incoming, summaries)
            {
                let target_count = summaries[&table.get_origin(Direction::Incoming)].row_count;
                let byte_count =
                    Adjacency::estimate_bytes(target_count, 2 * outgoing.neighbors.len());
                let reservation = self.reserve(byte_count)?;
                let incoming = outgoing.reverse_edges(target_count);
                state.arrays.adjacency[1] =
                    Some(self.cache.insert_array(key, incoming, reservation, &content.memtables));
            }
        }
        state.arrays.row_count = state.summary.unwrap_or_default().row_count;
        Ok(state)
    }

    async fn load_key_index(
        &self,
        table: usize,
        summaries: &Summaries,
    ) -> Result<Arc<Reserved<KeyIndex>>, LoadError> {
        let (summary, table) = (summaries[&table], &self.catalog.tables[table]);
        let lock = self.cache.get_build_lock(table.get_primary_tree());
        let _guard = lock.lock().await;
        let key = (table.get_primary_tree(), ArrayKind::KeyIndex, summary.key_fingerprint);
        let mut state = TableState { key_index: self.cache.find_array(key), ..Default::default() };
        if state.key_index.is_none() {
            let (content, requirement) =
                (self.identify_content(table), TableRequirement::default());
            Box::pin(self.scan_table(table, &content, &requirement, true, summaries, &mut state))
                .await?;
        }
        state.key_index.ok_or(LoadError::Oversized)
    }

    /// Builds and caches what `state` lacks, except for the incoming adjacency lists.
    async fn scan_table(
        &self,
        table: &Arc<Table>,
        content: &Content,
        requirement: &TableRequirement,
        builds_index: bool,
        summaries: &Summaries,
        state: &mut TableState,
    ) -> Result<(), LoadError> {
        let (cache, tree, max_row_count) =
            (&self.cache, table.get_primary_tree(), content.stored_row_count);
        cache.update_records(|records| records.work_units.remove(&content.hash));
        let mut key_output =
            if table.is_edge() { KeyOutput::Nothing } else { KeyOutput::Hashes(cache.seed) };
        let (mut adjacency, mut key_index) = (None, None);
        if requirement.adjacency[0] && state.arrays.adjacency[0].is_none() {
            let [sources, targets] = DIRECTIONS.map(|it| table.get_origin(it));
            let source_count = summaries[&sources].row_count;
            let reservation =
                self.reserve(Adjacency::estimate_bytes(source_count, max_row_count))?;
            let indexes = [
                self.load_key_index(sources, summaries).await?,
                self.load_key_index(targets, summaries).await?,
            ];
            key_output = KeyOutput::Endpoints(cache.seed, indexes);
            adjacency = Some((Adjacency::with_capacity(source_count, max_row_count), reservation));
        }
        if builds_index {
            let reservation = self.reserve(KeyIndex::estimate_bytes(max_row_count))?;
            key_index = Some((KeyIndex::with_capacity(max_row_count), reservation));
        }
        let columns = requirement.columns.iter().copied();
        let columns: Vec<_> = columns.filter(|&it| state.arrays.columns[it].is_none()).collect();
        let mut builders: Vec<_> = columns
            .iter()
            .map(|&it| (ColumnBuilder::new(table, it), cache.create_reservation()))
            .collect();
        let (snapshot, shared_table) = (self.snapshot.clone(), Arc::clone(table));
        let scan = TableScan {
            snapshot,
            table: shared_table,
            columns: columns.clone(),
            key_output,
            is_repeated: state.summary.is_none() && cache.has_arrays(tree),
        };
        let send_chunks = |mut reader: ChunkReader, sender: Sender<_>| async move {
            while let Some(chunk) = reader.read_chunk().await? {
                sender.send(chunk).await;
            }
            Ok(())
        };
        let mut chunks = scan.read_parts(cache.workers.clone(), vec![KeyRange::all()], send_chunks);
        let mut summary = Summary::default();
        while let Some(chunk) = chunks.try_next().await? {
            summary.row_count += chunk.row_count;
            for &hash in &chunk.key_hashes {
                let second_hash = xxh3_64_with_seed(&hash.to_le_bytes(), cache.seed);
                let wide_hash = u128::from(second_hash) << 64 | u128::from(hash);
                summary.key_fingerprint = summary.key_fingerprint.wrapping_add(wide_hash);
                if key_index.as_mut().is_some_and(|(index, _)| !index.push(hash)) {
                    return Err(LoadError::Oversized);
                }
            }
            if let Some((adjacency, _)) = &mut adjacency {
                adjacency.append_edges(&chunk.endpoints[0], &chunk.endpoints[1]);
            }
            for ((builder, reservation), column) in builders.iter_mut().zip(chunk.columns) {
                builder.append(column);
                if !cache.resize(reservation, builder.get_byte_count()) {
                    return Err(LoadError::Oversized);
                }
            }
            tokio::task::yield_now().await;
        }
        let memtables = &content.memtables;
        let summary_key = (tree, ArrayKind::Summary, content.hash);
        cache.insert_array(summary_key, summary, cache.create_reservation(), memtables);
        state.summary = Some(summary);
        for (position, (builder, mut reservation)) in columns.into_iter().zip(builders) {
            let ((column, byte_count), key) =
                (builder.finish(), self.create_column_key(table, content, position));
            reservation.force_resize(byte_count);
            state.arrays.columns[position] =
                Some(cache.insert_array(key, column, reservation, memtables));
        }
        if let Some((index, reservation)) = key_index {
            let key = (tree, ArrayKind::KeyIndex, summary.key_fingerprint);
            state.key_index = Some(cache.insert_array(key, index, reservation, &[]));
        }
        if let Some((adjacency, reservation)) = adjacency
            && let Some(key) =
                self.create_adjacency_key(table, content, Direction::Outgoing, summaries)
        {
            state.arrays.adjacency[0] = Some(cache.insert_array(
                key,
                adjacency.finish(summaries[&table.get_origin(Direction::Incoming)].row_count),
                reservation,
                memtables,
            ));
        }
        Ok(())
    }
}

//! Writes memtables as runs.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use zograph_store::boxed_future;

use crate::memtable::prefetch_entries;
use crate::{FileNamer, KeyRange, Memtable, Result, Run, TableStore};

/// A larger memtable gets files of its own, so that it is encoded in parallel with the others.
const MAX_PACKED_MEMTABLE_BYTES: u64 = 8 << 20;

/// A memtable, the version after which to start, and the last version to write.
type FlushInput = (Arc<Memtable>, Option<u64>, u64);

impl Run {
    /// Whether the run is small enough to share its file with runs of other trees.
    pub fn may_be_packed(&self) -> bool {
        self.fragment_count() == 1 && self.stored_bytes() <= 2 * MAX_PACKED_MEMTABLE_BYTES
    }
}

impl TableStore {
    /// Writes the newest entry per key, tombstones included, of each memtable up to its version.
    /// Returns one run per input, in order, or `None` for an input without such entries.
    ///
    /// All memtables of up to 8 MiB share one object, so a checkpoint costs one request however
    /// many trees it has. The new blocks are put into the cache.
    pub async fn flush(
        &self,
        namer: &FileNamer,
        memtables: Vec<(Arc<Memtable>, u64)>,
    ) -> Result<Vec<Option<Run>>> {
        self.flush_changes(namer, memtables, None).await
    }

    /// Like [`Self::flush`], without the entries up to `after_version`.
    #[boxed_future]
    pub async fn flush_changes(
        &self,
        namer: &FileNamer,
        memtables: Vec<(Arc<Memtable>, u64)>,
        after_version: Option<u64>,
    ) -> Result<Vec<Option<Run>>> {
        let inputs = memtables.into_iter().map(|(memtable, last)| (memtable, after_version, last));
        let inputs = inputs.collect();
        self.delete_output_on_error(
            |tables| async move { tables.write_memtables(namer, inputs).await },
        )
        .await
    }

    async fn write_memtables(
        &self,
        namer: &FileNamer,
        memtables: Vec<FlushInput>,
    ) -> Result<Vec<Option<Run>>> {
        let (small, large): (Vec<_>, Vec<_>) =
            (memtables.into_iter().enumerate()).partition(|(_, (memtable, after_version, _))| {
                memtable.estimate_bytes_after(*after_version) <= MAX_PACKED_MEMTABLE_BYTES
            });
        let cache_fill_bytes = self.get_cache_fill_bytes() / large.len().max(1) as u64;
        let large_flushes = large.into_iter().map(|(index, input)| async move {
            Ok((index, self.flush_large(namer, input, cache_fill_bytes).await?))
        });
        let (mut runs, large_runs) =
            try_join(self.flush_packed(namer, small), try_join_all(large_flushes)).await?;
        runs.extend(large_runs);
        runs.sort_by_key(|&(index, _)| index);
        Ok(runs.into_iter().map(|(_, run)| run).collect())
    }

    async fn flush_large(
        &self,
        namer: &FileNamer,
        (memtable, after_version, version): FlushInput,
        cache_fill_bytes: u64,
    ) -> Result<Option<Run>> {
        let mut writer = self.create_filling_writer(namer, cache_fill_bytes);
        let mut next_key = Some(Bytes::new());
        while let Some(start) = next_key {
            writer.wait_for_uploads().await?;
            let memtable = memtable.clone();
            let encode = move || -> Result<_> {
                let entries =
                    memtable.sort_entries(&KeyRange { start, end: None }, after_version, version);
                for entry in prefetch_entries(&entries) {
                    if writer.has_upload_backlog() {
                        return Ok((writer, Some(entry.key.clone())));
                    }
                    writer.push_row(entry.as_row())?;
                }
                Ok((writer, None))
            };
            (writer, next_key) = self.runtime().run_blocking(encode).await?;
        }
        writer.finish().await
    }

    /// Writes one file with a fragment per non-empty input. Each result has its input's index.
    async fn flush_packed(
        &self,
        namer: &FileNamer,
        inputs: Vec<(usize, FlushInput)>,
    ) -> Result<Vec<(usize, Option<Run>)>> {
        let mut builder = self.create_builder(namer, self.get_cache_fill_bytes())?;
        let encode = move || -> Result<_> {
            let mut outputs = Vec::with_capacity(inputs.len());
            for (index, (memtable, after_version, version)) in inputs {
                let entries = memtable.sort_entries(&KeyRange::all(), after_version, version);
                prefetch_entries(&entries).try_for_each(|entry| builder.push(entry.as_row()))?;
                builder.finish_fragment()?;
                outputs.push((index, !entries.is_empty()));
            }
            Ok((builder.finish()?, outputs))
        };
        let (mut file, outputs) = self.runtime().run_blocking(encode).await?;
        let mut fragments = std::mem::take(&mut file.fragments).into_iter();
        if fragments.len() > 0 {
            self.upload_file(file).await?;
        }
        let runs = outputs.into_iter().map(|(index, has_rows)| {
            let fragment = if has_rows { fragments.next() } else { None };
            (index, fragment.map(|fragment| Run::from_fragment(self.runtime(), namer, fragment)))
        });
        Ok(runs.collect())
    }
}

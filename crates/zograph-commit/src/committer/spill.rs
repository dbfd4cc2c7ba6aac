//! Stores the rows of a large commit as runs before it is sequenced. Its record then only refers
//! to them, so neither the sequencer nor the intents of later commits wait for its size.

use std::sync::Arc;

use zograph_table::{FileNamer, HashedRow, Memtable};

use super::Committer;
use crate::format::{BulkEdit, CATALOG_TREE, Changes, Edit, LogState, Record};
use crate::{Counter, Result};

/// Replaces the rows of each tree that holds a large part of `record` by a bulk edit. `base` is
/// the state at which the evaluation is valid.
pub(super) async fn spill_rows(
    committer: &Committer,
    record: &mut Record,
    base: &LogState,
) -> Result<()> {
    let context = &committer.scope.context;
    committer.scope.increment_counter(Counter::SpilledCommits);
    let min_bytes = context.options.max_logged_commit_bytes / 64;
    let is_large =
        |changes: &mut Changes| changes.tree > CATALOG_TREE && changes.count_bytes() > min_bytes;
    let spilled: Vec<_> = record.changes.extract_if(.., is_large).collect();
    let trees: Vec<_> = spilled.iter().map(|changes| changes.tree).collect();
    let build_memtables = move || spilled.iter().map(build_memtable).collect::<Result<Vec<_>>>();
    let memtables = committer.scope.runtime().run_blocking(build_memtables).await?;
    // A later change of the bounds invalidates the evaluation, so the collector has not fenced the
    // files off when they commit.
    let sequence = committer.heads.get_latest().map_or(0, |stored| stored.head.sequence);
    let sequence = sequence.max(base.control.bounds.min_file_sequence);
    let namer = FileNamer { owner: committer.scope.name().owner(), sequence };
    for (tree, run) in trees.into_iter().zip(context.tables.flush(&namer, memtables).await?) {
        let edit = run.map(|run| BulkEdit { tree, runs: vec![run], is_replacement: false });
        record.edits.extend(edit.map(Edit::Bulk));
    }
    Ok(())
}

/// Returns the memtable and the version of its rows, which the commit replaces.
fn build_memtable(changes: &Changes) -> Result<(Arc<Memtable>, u64)> {
    let (memtable, version) = (Memtable::new(), 1);
    changes.visit_rows(|key, value| memtable.insert_rows([HashedRow::new(key, value)], version))?;
    Ok((Arc::new(memtable), version))
}

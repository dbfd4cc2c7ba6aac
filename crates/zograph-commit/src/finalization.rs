//! Reduces a deleted branch to one checkpoint, with one swap and no committer.
//!
//! The swap replaces a vacant head, and is a whole epoch. It has the effect of one record that takes a
//! checkpoint, raises the bounds to it, and removes all pins and segments. That record is in no intent:
//! no reader needs one from before the bounds. See `journal/finalization.md`.

use std::sync::Arc;

use zograph_store::{SwapOutcome, boxed_future, encode_tagged};
use zograph_table::{Entry, FileKind, FileNamer, KeyRange, ScanOptions, TreeId};

use crate::format::{
    Bounds, Checkpoint, CheckpointRef, Control, Epoch, Head, IntentIndex, LogState, NameEntry,
    NameState, PIN_TREE, Role, SEGMENT_TREE, StoredHead, WRITE_ID_TREE, WriteRecord, decode_row,
    encode_row,
};
use crate::operations::{NameOperation, Request};
use crate::{Branch, MAIN_BRANCH, Node, Result, Snapshot};

/// The rows of about 1,500 commits. A name with more keeps its runs.
const MAX_ROW_BYTES: usize = 256 << 10;

/// The final checkpoint of a deleted branch, before its swap.
pub struct Finalization {
    branch: Branch,
    replaced: Arc<StoredHead>,
    reference: CheckpointRef,
    checkpoint: Checkpoint,
}

impl Branch {
    /// Reads the head with one request, and returns it with the time at which the store wrote it.
    #[boxed_future]
    pub async fn read_head_with_time(&self) -> Result<(Arc<StoredHead>, u64)> {
        let (heads, key) = (&self.0.heads, self.name().head_key());
        let min_sequence = heads.guard.get_sequence();
        let object = self.store().get(key).await?;
        let stored = Arc::new(StoredHead::decode(key, object.bytes, object.etag)?);
        heads.observe_head(stored.clone(), min_sequence)?;
        Ok((stored, object.modified_ms))
    }

    /// `snapshot` is that of `stored`. Returns `None` unless that head is inactive and has few rows.
    #[boxed_future]
    pub async fn prepare_finalization(
        &self,
        stored: &Arc<StoredHead>,
        snapshot: &Snapshot,
    ) -> Result<Option<Finalization>> {
        let head = &stored.head;
        assert_eq!(head.state.position, snapshot.position(), "the snapshot is of another head");
        if !head.is_inactive() || head.state.position == 0 || self.0.heads.is_main() {
            return Ok(None);
        }
        let namer = FileNamer { owner: self.name().owner(), sequence: head.get_file_sequence() };
        let file = namer.generate(self.runtime(), FileKind::FinalCheckpoint);
        let (position, version) = (head.state.position + 1, head.state.version);
        let reference = CheckpointRef { file, position, version };
        let control = Control {
            checkpoint: Some(reference),
            sealed_position: position,
            bounds: Bounds {
                min_version: version,
                min_position: position,
                min_file_sequence: file.sequence + 1,
            },
            ..Control::clone(&head.state.control)
        };
        let state = LogState { position, control: Arc::new(control), ..head.state.clone() };
        let mut expired = snapshot.clone();
        expired.state = state.clone();
        let Some(rows) = self.collect_final_rows(&expired).await? else { return Ok(None) };
        let dropped_version = snapshot.get_dropped_version();
        let checkpoint = Checkpoint { state, trees: Vec::new(), dropped_version, rows };
        Ok(Some(Finalization {
            branch: self.clone(),
            replaced: stored.clone(),
            reference,
            checkpoint,
        }))
    }

    /// Returns the rows for [`Checkpoint::rows`], without the results that the bounds of `snapshot` expire.
    async fn collect_final_rows(
        &self,
        snapshot: &Snapshot,
    ) -> Result<Option<Vec<(TreeId, Entry)>>> {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        for &tree in snapshot.layout.trees.keys() {
            if tree == PIN_TREE || tree == SEGMENT_TREE {
                continue;
            }
            let mut scanner = snapshot.scan(tree, KeyRange::all(), ScanOptions::default());
            while let Some(Entry { key, value, version }) = scanner.next().await? {
                let mut value = value.unwrap_or_default();
                if tree == WRITE_ID_TREE {
                    let mut record: WriteRecord = decode_row("write-ID index", &value)?;
                    record.expire_result(snapshot, &*self.0.scope.context.evaluator);
                    value = encode_row(&record);
                }
                byte_count += key.len() + value.len();
                if byte_count > MAX_ROW_BYTES {
                    return Ok(None);
                }
                rows.push((tree, Entry { key, value: Some(value), version }));
            }
        }
        rows.sort_by_key(|(_, entry)| entry.version);
        Ok(Some(rows))
    }
}

impl Finalization {
    /// Stores the checkpoint and swaps the head. Returns the new head and its snapshot, or `None` if the
    /// swap has lost or may still be applied. [`Node::announce_finalizations`] must precede it.
    #[boxed_future]
    pub async fn publish(self) -> Result<Option<(Arc<StoredHead>, Snapshot)>> {
        let Self { branch, replaced, reference, checkpoint } = self;
        let (heads, store, key) = (&branch.0.heads, branch.store(), reference.file.to_key());
        store.put_immutable(&key, encode_tagged(&checkpoint)).await?;
        let mut head = replaced.head.clone();
        let epoch = Epoch { sequence: head.sequence + 1, nonce: branch.runtime().generate_u64() };
        head.start_epoch(epoch, Role::Vacant { is_contended: false });
        head.clear_replies();
        head.state = checkpoint.state.clone();
        head.intents = IntentIndex::starting_after(reference.position);
        let bytes = head.encode();
        heads.check_head_integrity()?;
        let stored =
            match store.swap(branch.name().head_key(), bytes.clone(), Some(&replaced.etag)).await {
                SwapOutcome::Applied(etag) => Arc::new(StoredHead { head, etag, bytes }),
                _ => branch.read_existing_head().await?,
            };
        heads.observe_head(stored.clone(), 0)?;
        if stored.head.epoch == epoch {
            let tables = branch.0.scope.context.tables.clone();
            return Ok(Some((stored, Snapshot::from_checkpoint(tables, checkpoint))));
        }
        let has_lost = stored.head.sequence >= epoch.sequence
            && stored.head.descends_from(epoch.sequence, epoch) == Some(false);
        if has_lost {
            // The winner may have archived the name, after which no collection lists its objects.
            store.delete(vec![key]).await?;
        }
        Ok(None)
    }
}

impl Node {
    /// Activates the entries of `finalizations` for their epochs, with one request. From then on, a
    /// change of the default retention fences their swaps. They hide no commit, so they get no witness.
    pub async fn announce_finalizations(&self, finalizations: &[&Finalization]) -> Result<()> {
        let entries = finalizations.iter().map(|it| NameEntry {
            name: it.branch.name().to_string(),
            sequence: it.replaced.head.sequence + 1,
            state: NameState::Active,
        });
        self.update_entries(entries.collect()).await
    }

    /// Archives each name with one request. Its head is one that the store has held, and is inactive.
    pub async fn archive_names(&self, heads: &[(&str, &Head)]) -> Result<()> {
        let entries = heads.iter().map(|&(name, head)| {
            assert!(head.is_inactive(), "the head of branch {name:?} is active");
            let state = NameState::Archived { position: head.state.position };
            NameEntry { name: name.to_owned(), sequence: head.sequence, state }
        });
        self.update_entries(entries.collect()).await
    }

    async fn update_entries(&self, entries: Vec<NameEntry>) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        self.get_branch(MAIN_BRANCH)?
            .submit(Request::Names(NameOperation::Update(entries)))
            .await
            .map(drop)
    }
}

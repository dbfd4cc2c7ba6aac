//! The files that branches reach in the directories of others.
//!
//! A pin in the owner's history protects each of them. But a restore of the owner alone loses its
//! later pins and leaves no evidence, so a sweep also asks the branches themselves.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use zograph_commit::{Branch, ErrorCode, MAX_CONCURRENT_BRANCHES, Node, Result};
use zograph_store::ObjectInfo;
use zograph_table::FileId;

use super::roots::Roots;
use super::{State, list_names, retry_while_changing};

/// The foreign files of the branches in [`list_names`]. They are read when a file is first about to be
/// deleted. A branch gets another foreign file only from one of these, or under a pin.
pub(crate) struct ReachedFiles {
    node: Node,
    /// The state of a dry run, which has the roots that would remain.
    planned_state: Option<Arc<Mutex<State>>>,
    files: OnceCell<BTreeSet<FileId>>,
}

impl ReachedFiles {
    pub(crate) fn new(node: Node) -> Self {
        Self { node, planned_state: None, files: OnceCell::new() }
    }

    pub(super) fn with_planned_state(self, planned_state: Option<Arc<Mutex<State>>>) -> Self {
        Self { planned_state, ..self }
    }

    /// Removes from `objects` the files that another branch reaches.
    pub(super) async fn remove_reached(&self, objects: &mut Vec<ObjectInfo>) -> Result<()> {
        let parse_file = |object: &ObjectInfo| FileId::parse_key(&object.key);
        if objects.iter().any(|object| parse_file(object).is_some()) {
            let files = self.files.get_or_try_init(|| self.read_files()).await?;
            objects.retain(|object| parse_file(object).is_none_or(|file| !files.contains(&file)));
        }
        Ok(())
    }

    fn read_files(&self) -> BoxFuture<'_, Result<BTreeSet<FileId>>> {
        let read_branch = move |name: String| async move {
            let branch = self.node.get_branch(&name)?;
            match retry_while_changing(&branch, || self.list_foreign_files(&branch)).await {
                // The name was given up, or only its pins can tell what it needs.
                Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Damaged) => {
                    Ok(BTreeSet::new())
                }
                files => files,
            }
        };
        async move {
            let lists = stream::iter(list_names(&self.node).await?).map(read_branch);
            let mut lists = lists.buffer_unordered(MAX_CONCURRENT_BRANCHES);
            let mut files = BTreeSet::new();
            while let Some(list) = lists.try_next().await? {
                files.extend(list);
            }
            Ok(files)
        }
        .boxed()
    }

    async fn list_foreign_files(&self, branch: &Branch) -> Result<BTreeSet<FileId>> {
        let mut roots = Roots::read(branch).await?;
        if let Some(state) = &self.planned_state {
            state.lock().apply_planned_changes(&mut roots);
        }
        let mut files =
            BTreeSet::from_iter(roots.narrowed_pins.iter().flat_map(|it| &it.1).copied());
        let mut ranges = roots.scan_files(0);
        while let Some((_, list)) = ranges.try_next().await? {
            files.extend(list);
        }
        files.retain(|file| file.owner != branch.name().owner());
        Ok(files)
    }
}

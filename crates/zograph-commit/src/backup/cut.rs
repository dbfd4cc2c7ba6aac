//! Chooses one head of every branch, such that together they form a valid database.
//!
//! A branch depends on another only through a fork or a merge, whose pin on the source is published
//! before its commit. So the heads are valid together if each such commit in them has its pin in them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};

use super::{MAX_CONCURRENT_BRANCHES, MAX_CONCURRENT_HEADS};
use crate::collection::Roots;
use crate::format::{StoredHead, WriteRecord};
use crate::{BranchName, Error, ErrorCode, Node, PinHolder, Result};

/// A round fails only if a whole fork or merge fits between the reads of two heads.
const MAX_ROUNDS: usize = 64;

/// The head of each branch name.
pub(super) type Cut = BTreeMap<String, Arc<StoredHead>>;

/// No collector may release the pin of a committed write meanwhile.
pub(super) async fn read_cut(node: &Node) -> Result<Cut> {
    let (mut cut, mut busy_names) = (read_heads(node, &BTreeSet::new()).await?, BTreeSet::new());
    for _ in 0..MAX_ROUNDS {
        let later = read_heads(node, &busy_names).await?;
        let is_changed = |name: &&String| get_position(&later, name) != get_position(&cut, name);
        busy_names = later.keys().filter(is_changed).cloned().collect();
        let checks = stream::iter(busy_names.clone()).map(|name| lacks_pin(node, &cut, name));
        let checks = checks.buffer_unordered(MAX_CONCURRENT_BRANCHES);
        if !checks.try_any(std::future::ready).await? {
            return Ok(cut);
        }
        cut = later;
    }
    let message = "forks and merges commit faster than the heads of all branches can be read";
    Err(Error::new(ErrorCode::Unavailable, message))
}

fn get_position(cut: &Cut, name: &str) -> u64 {
    cut.get(name).map_or(0, |stored| stored.head.state.position)
}

/// Reads the heads of `busy_names` last, and so close together.
async fn read_heads(node: &Node, busy_names: &BTreeSet<String>) -> Result<Cut> {
    let mut names = node.list_branch_names(None, usize::MAX).await?;
    names.sort_by_key(|name| busy_names.contains(name.as_str()));
    let read_head = |name: BranchName| async move {
        let stored = node.get_branch(name.as_str())?.read_confirmed_head().await?;
        Ok((name.to_string(), stored))
    };
    stream::iter(names).map(read_head).buffer_unordered(MAX_CONCURRENT_HEADS).try_collect().await
}

/// Whether `source` has a pin that is not in `cut`, although the commit that holds it is.
async fn lacks_pin(node: &Node, cut: &Cut, source: String) -> Result<bool> {
    let branch = &node.get_branch(&source)?;
    let list_cut_pins = async {
        let Some(stored) = cut.get(&source) else { return Ok(BTreeSet::new()) };
        Ok(Roots::load(branch, stored.clone()).await?.pins.iter().map(|pin| pin.nonce).collect())
    };
    let list_latest_pins = branch.read_system_trees(|it| async move { it.list_all_pins().await });
    let (cut_nonces, pins) = futures::try_join!(list_cut_pins, list_latest_pins)?;
    for pin in pins.into_iter().filter(|pin| !cut_nonces.contains(&pin.nonce)) {
        if let PinHolder::Branch { name, write_id } = pin.holder
            && let Some(holder) = cut.get(&name)
            && let Some(WriteRecord::Committed { version, .. }) =
                node.get_branch(&name)?.find_write(&write_id).await?
            && version <= holder.head.state.version
        {
            return Ok(true);
        }
    }
    Ok(false)
}

//! Chooses one head of every branch, such that together they form a valid database.
//!
//! A branch depends on another only through a fork or a merge, which pins its source first. That
//! gives two dependencies: the commit needs the pin, and a later deletion of the source needs the
//! commit, which may by then hold the only copy of the source's changes.
//!
//! Each head also depends on its entry in the catalog of names, which is in `main`. No entry is deactivated
//! while a backup reads heads, so any head of `main` that is read later has that entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use zograph_commit::format::{NameEntry, NameState, StoredHead, WriteRecord};
use zograph_commit::maintenance::NameSelection;
use zograph_commit::{Error, ErrorCode, MAIN_BRANCH, Node, Pin, PinHolder, Result};
use zograph_store::boxed_future;

use super::{MAX_CONCURRENT_BRANCHES, MAX_CONCURRENT_HEADS};
use crate::collection::Roots;

/// A round fails only if a whole fork or merge fits between the reads of two heads.
const MAX_ROUNDS: usize = 64;

/// The head of each branch name.
pub(super) type Cut = BTreeMap<String, Arc<StoredHead>>;

/// Three consecutive states of the database, none of which need be valid.
struct Round<'a> {
    node: &'a Node,
    /// Was read before `cut`, which therefore has all that it depends on.
    earlier: &'a Cut,
    cut: &'a Cut,
    /// Has all that the heads of `cut` depend on, except those taken from `later` itself.
    later: &'a Cut,
}

/// No collector may release the pin of a committed write meanwhile. The result lacks the names that
/// have been inactive since `copied_position` of `main`, except `required_names`.
#[boxed_future]
pub(super) async fn read_cut(
    node: &Node,
    copied_position: u64,
    required_names: &BTreeSet<String>,
) -> Result<Cut> {
    let reader = HeadReader { node, copied_position, required_names };
    let earlier = reader.read_heads(&Cut::new(), &BTreeSet::new()).await?;
    let mut cut = reader.read_heads(&earlier, &BTreeSet::new()).await?;
    if cut.keys().all(|name| get_version(&cut, name) == get_version(&earlier, name)) {
        return Ok(cut);
    }
    let mut advanced_names = BTreeSet::new();
    for _ in 0..MAX_ROUNDS {
        let later = reader.read_heads(&cut, &advanced_names).await?;
        let mut is_valid = true;
        // Only the heads that lack something advance: any other would add dependencies of its own.
        loop {
            let round = Round { node, earlier: &earlier, cut: &cut, later: &later };
            let mut names = round.list_outdated_names().await?;
            if names.is_empty() {
                break;
            }
            if lacks_entry(node, &cut[MAIN_BRANCH], &names).await? {
                names.push(MAIN_BRANCH.to_owned());
            }
            cut.extend(names.iter().map(|name| (name.clone(), later[name].clone())));
            advanced_names.extend(names);
            is_valid = false;
        }
        if is_valid {
            return Ok(cut);
        }
    }
    let message = "forks and merges commit faster than the heads of all branches can be read";
    Err(Error::new(ErrorCode::Unavailable, message))
}

fn get_position(cut: &Cut, name: &str) -> u64 {
    cut.get(name).map_or(0, |stored| stored.head.state.position)
}

fn get_version(cut: &Cut, name: &str) -> u64 {
    cut.get(name).map_or(0, |stored| stored.head.state.version)
}

/// Returns whether the catalog of the head `main` lacks an active entry of one of `names`.
async fn lacks_entry(node: &Node, main: &StoredHead, names: &[String]) -> Result<bool> {
    let snapshot = node.get_branch(MAIN_BRANCH)?.load_head_snapshot(&main.head).await?;
    for name in names.iter().filter(|name| *name != MAIN_BRANCH) {
        if !snapshot.is_name_listed(name).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The arguments of [`read_cut`].
struct HeadReader<'a> {
    node: &'a Node,
    copied_position: u64,
    required_names: &'a BTreeSet<String>,
}

impl HeadReader<'_> {
    /// Reads the heads of `busy_names` late, and so close together. That of `main` is read last. A head
    /// in `known` is not read again if the catalog shows that its log has not grown.
    async fn read_heads(&self, known: &Cut, busy_names: &BTreeSet<String>) -> Result<Cut> {
        let node = self.node;
        let entries = node.select_names(NameSelection::ChangedAfter(self.copied_position)).await?;
        let (mut cut, mut names) = (Cut::new(), self.required_names.clone());
        for NameEntry { name, state, .. } in entries {
            if let NameState::Deleted { position, .. } | NameState::Archived { position } = state
                && let Some(stored) = known.get(&name)
                && stored.head.state.position == position
            {
                names.remove(&name);
                cut.insert(name, stored.clone());
            } else {
                names.insert(name);
            }
        }
        let mut names = Vec::from_iter(names.into_iter().filter(|name| name != MAIN_BRANCH));
        names.sort_by_key(|name| busy_names.contains(name));
        // A name that was given up has no head.
        let read_head = |name: String| async move {
            Ok::<_, Error>(node.get_branch(&name)?.read_head().await?.map(|stored| (name, stored)))
        };
        let heads = stream::iter(names).map(read_head).buffer_unordered(MAX_CONCURRENT_HEADS);
        cut.extend(heads.try_collect::<Vec<_>>().await?.into_iter().flatten());
        let main = node.get_branch(MAIN_BRANCH)?.read_existing_head().await?;
        cut.insert(MAIN_BRANCH.to_owned(), main);
        Ok(cut)
    }
}

impl Round<'_> {
    /// Returns the branches whose head in `cut` lacks something that another depends on, and whose
    /// head in `later` is newer.
    async fn list_outdated_names(&self) -> Result<Vec<String>> {
        let checks = stream::iter(self.later.keys().cloned()).map(|name| self.check_source(name));
        checks.buffer_unordered(MAX_CONCURRENT_BRANCHES).try_concat().await
    }

    /// Returns the outdated ones among `source` and the holders of its pins.
    async fn check_source(&self, source: String) -> Result<Vec<String>> {
        let has_changed = get_position(self.later, &source) > get_position(self.cut, &source);
        let deletion_position = self.find_possible_deletion(&source);
        if !has_changed && deletion_position.is_none() {
            return Ok(Vec::new());
        }
        let branch = &self.node.get_branch(&source)?;
        let pins = branch.read_system_trees(|it| async move { it.list_all_pins().await }).await?;
        let cut_nonces = OnceCell::new();
        let list_cut_nonces = || async {
            let Some(stored) = self.cut.get(&source) else { return Ok(BTreeSet::new()) };
            let pins = Roots::load(branch, stored.clone()).await?.pins;
            Ok::<_, Error>(pins.iter().map(|pin| pin.nonce).collect())
        };
        let (source, cut_nonces) = (&source, &cut_nonces);
        let check_pin = |pin: Pin| async move {
            let PinHolder::Branch { name, write_id } = pin.holder else { return Ok(None) };
            let [earlier, current, later] =
                [self.earlier, self.cut, self.later].map(|cut| get_version(cut, &name));
            let may_lack_pin = has_changed
                && current > earlier
                && !cut_nonces.get_or_try_init(list_cut_nonces).await?.contains(&pin.nonce);
            let may_lack_commit =
                later > current && deletion_position.is_some_and(|it| it > pin.position);
            if !may_lack_pin && !may_lack_commit {
                return Ok(None);
            }
            Ok::<_, Error>(match self.node.get_branch(&name)?.find_write(&write_id).await? {
                Some(WriteRecord::Committed { version, .. }) if version <= current => {
                    may_lack_pin.then(|| source.clone())
                }
                Some(WriteRecord::Committed { version, .. }) if version <= later => {
                    may_lack_commit.then_some(name)
                }
                _ => None,
            })
        };
        let checks = stream::iter(pins).map(check_pin).buffer_unordered(MAX_CONCURRENT_BRANCHES);
        checks.try_filter_map(|name| std::future::ready(Ok(name))).try_collect().await
    }

    /// If the head of `name` in `cut` may have a deletion that `earlier` lacks, returns a position
    /// that no such deletion follows. The branch may have been created again since.
    fn find_possible_deletion(&self, name: &str) -> Option<u64> {
        let revision = self.cut.get(name)?.head.state.control.revision;
        (name != MAIN_BRANCH && revision > get_position(self.earlier, name)).then_some(revision)
    }
}

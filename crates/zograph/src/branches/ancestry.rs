//! Compares the ancestors of states, at a cost that follows their difference.
//!
//! The version vector of `main` has an element for every name that was ever merged, so a comparison
//! never reads a whole vector. It scans the elements of one state, newest layer first, and looks
//! each up in the others. Two facts end that scan early; see `journal/lineage-reads.md`.
//!
//! - If the others have a version of the state's own incarnation, they have every element that has
//!   not changed since.
//! - Each element stores its number of ancestors. Once the ancestors of one common commit and the
//!   missing commits add up to the ancestors of the state, no further element can matter.

use std::{
    collections::{BTreeMap, BTreeSet},
    slice,
};

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_store::boxed_future;

use super::{
    PAGE_KEY_COUNT, decode_stored,
    lineage::{Ancestor, AncestorScanner, AncestorUpdate, Incarnation, LINEAGE_TREE},
    state::State,
    working_set::reserve_batch,
};
use crate::{Database, history::Revision, load::TreeView};

/// An update is in a map, then in a plan, its payload and the rows of its commit.
const UPDATE_COPY_COUNT: usize = 4;

/// The ancestors of one state, divided into those that some other states have and those they lack.
pub(super) struct AncestryComparison {
    pub(super) common: CommonAncestors,
    updates: BTreeMap<Incarnation, (Option<Ancestor>, Ancestor)>,
}

/// A summary of the ancestors that both sides of a comparison have.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct CommonAncestors {
    commit_count: u64,
    /// The one with the most ancestors of its own. No other descends from it.
    latest: Option<(Incarnation, Ancestor)>,
}

impl CommonAncestors {
    /// Returns whether all of them are ancestors of `latest`.
    fn has_single_base(&self) -> bool {
        self.latest.as_ref().is_some_and(|(_, latest)| latest.commit_count == self.commit_count)
    }
}

impl AncestryComparison {
    /// Compares the ancestors of `state` with those of all of `others` together.
    pub(super) async fn read(state: &State, others: &[State]) -> Result<Self> {
        Self::read_excluding(state, others, &[]).await
    }

    /// Like [`Self::read`], but the latest common commit is no ancestor of any of `excluded`.
    #[boxed_future]
    async fn read_excluding(state: &State, others: &[State], excluded: &[State]) -> Result<Self> {
        let (incarnation, own) = state.to_ancestor();
        let common = CommonAncestors { commit_count: own.commit_count, latest: None };
        let mut comparison = Self { common, updates: BTreeMap::new() };
        comparison.add_elements(vec![(incarnation.clone(), own)], others, excluded).await?;
        let Some(&(known, _)) = comparison.updates.get(&incarnation) else { return Ok(comparison) };
        let changed_after = known.map(|known| known.version);
        for mut scanner in AncestorScanner::for_each_layer(&state.snapshot, changed_after) {
            while !comparison.common.has_single_base()
                && let Some(mut elements) = scanner.read_page(PAGE_KEY_COUNT).await?
            {
                elements.retain(|(other, _)| *other != incarnation);
                comparison.add_elements(elements, others, excluded).await?;
            }
        }
        Ok(comparison)
    }

    /// Adds `elements`, which are in key order. A value that a newer layer supersedes has no effect.
    async fn add_elements(
        &mut self,
        elements: Vec<(Incarnation, Ancestor)>,
        others: &[State],
        excluded: &[State],
    ) -> Result<()> {
        let keys = Vec::from_iter(elements.iter().map(|(incarnation, _)| incarnation.encode_key()));
        let (known, excluded) =
            futures::try_join!(find_ancestors(others, &keys), find_ancestors(excluded, &keys))?;
        for (index, (incarnation, ancestor)) in elements.into_iter().enumerate() {
            let known = known[index];
            if let Some(common) = known.min(Some(ancestor))
                && Some(common) > excluded[index]
                && self.common.latest.as_ref().is_none_or(|(other, latest)| {
                    (common.commit_count, &incarnation) > (latest.commit_count, other)
                })
            {
                self.common.latest = Some((incarnation.clone(), common));
            }
            if Some(ancestor) > known && !self.updates.contains_key(&incarnation) {
                let byte_count = size_of::<AncestorUpdate>() + incarnation.branch.len();
                reserve_batch(UPDATE_COPY_COUNT * byte_count)?;
                let missing_count = incarnation.count_added_commits(known, ancestor);
                self.common.commit_count = self.common.commit_count.saturating_sub(missing_count);
                self.updates.insert(incarnation, (known, ancestor));
            }
        }
        Ok(())
    }

    /// Returns the updates that give the other states the ancestors that they lack.
    pub(super) fn into_updates(self) -> Vec<AncestorUpdate> {
        let create_update = |(incarnation, (expected, ancestor))| AncestorUpdate {
            incarnation,
            expected,
            ancestor,
            commit_id: None,
        };
        self.updates.into_iter().map(create_update).collect()
    }
}

/// Returns the latest ancestor that any of `states` has for each of the ascending `keys`.
async fn find_ancestors(states: &[State], keys: &[Bytes]) -> Result<Vec<Option<Ancestor>>> {
    let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
    let mut ancestors = vec![None; keys.len()];
    for state in states {
        let (incarnation, own) = state.to_ancestor();
        let own_key = incarnation.encode_key();
        let rows =
            TreeView::from_snapshot(&state.snapshot, LINEAGE_TREE).get_entries(&keys).await?;
        for (index, row) in rows.into_iter().enumerate() {
            let ancestor = match keys[index] == own_key {
                true => Some(own),
                false => row.flatten().map(|row| decode_stored("ancestor", &row)).transpose()?,
            };
            ancestors[index] = ancestors[index].max(ancestor);
        }
    }
    Ok(ancestors)
}

impl Database {
    /// Whether a restore has reused versions that `common`, the ancestors of both `states`, takes for the
    /// same commits. A commit determines its ancestors, so only the latest ones are examined.
    #[boxed_future]
    pub(super) async fn has_false_ancestors(
        &self,
        states @ [state, other]: [&State; 2],
        common: &CommonAncestors,
    ) -> Result<bool> {
        let mut incarnations = BTreeSet::from(states.map(|state| state.to_ancestor().0));
        incarnations.extend(common.latest.iter().map(|(incarnation, _)| incarnation.clone()));
        for incarnation in &incarnations {
            if self.has_diverged(states, incarnation).await? {
                return Ok(true);
            }
        }
        if common.has_single_base() {
            return Ok(false);
        }
        // `find_merge_bases` reports both a lost object and the traces of a restore as damage.
        let (mut bases, mut next) = (Vec::<State>::new(), common.latest.clone());
        while let Some((incarnation, latest)) = next {
            let revision = Revision { branch: incarnation.branch, version: latest.version };
            // A base excludes itself, but a commit that has replaced it has other ancestors.
            if bases.iter().any(|base| base.revision == revision) {
                return Ok(true);
            }
            let base = match self.open_revision(&revision).await {
                Err(error) if error.code == ErrorCode::VersionExpired => return Ok(false),
                Err(error) if error.code == ErrorCode::NotFound => return Ok(true),
                base => base?,
            };
            if self.has_diverged(states, &base.to_ancestor().0).await? {
                return Ok(true);
            }
            bases.push(base);
            let others = slice::from_ref(other);
            next = AncestryComparison::read_excluding(state, others, &bases).await?.common.latest;
        }
        Ok(false)
    }

    pub(super) async fn open_merge_base(&self, revision: &Revision) -> Result<State> {
        self.open_ancestor(revision).await.map_err(|mut error| {
            error.message = format!("cannot read the merge base {revision}: {}", error.message);
            error
        })
    }

    /// Lists the merge bases: those of `common`, the ancestors of both `state` and `others`, from
    /// which no other of them descends. There are several only after a criss-cross merge.
    #[boxed_future]
    pub(super) async fn find_merge_bases(
        &self,
        state: &State,
        others: &[State],
        mut common: CommonAncestors,
    ) -> Result<Vec<State>> {
        let mut bases = Vec::new();
        while let Some((incarnation, latest)) = &common.latest {
            let revision = Revision { branch: incarnation.branch.clone(), version: latest.version };
            if let [other] = others
                && common.has_single_base()
                && let Some(base) = self.open_forked_state(&revision, [state, other]).await?
            {
                return Ok(vec![base]);
            }
            let base = self.open_merge_base(&revision).await?;
            if common.has_single_base() {
                return Ok(vec![base]);
            }
            // A base excludes itself, so it is found again only if its lineage is malformed.
            if bases.iter().any(|earlier: &State| earlier.revision == revision) {
                let message = format!("the stored lineage of {revision} is inconsistent");
                return Err(Error::new(ErrorCode::Damaged, message));
            }
            bases.push(base);
            common = AncestryComparison::read_excluding(state, others, &bases).await?.common;
        }
        Ok(bases)
    }
}

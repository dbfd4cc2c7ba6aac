//! Finds the merge bases in a partial order of versions.

use std::collections::BTreeSet;

use fixedbitset::FixedBitSet;

use crate::branches::merge::MAX_BASE_DEPTH;

/// A merge base has level 1, and a base of several bases one level more than those.
const MAX_LEVEL: usize = MAX_BASE_DEPTH + 1;

/// Returns the roots that a merge of two roots can read as a base, and those in `latest_known`.
///
/// `ancestors` has each root's ancestors, itself included. Levels count from the `required` roots,
/// and from those that are no base: they stay readable, and can be forked, until their pins are
/// released. The time is quadratic in the number of roots.
pub(super) fn find_bases(
    ancestors: &[FixedBitSet],
    required: &BTreeSet<usize>,
    latest_known: &BTreeSet<usize>,
) -> FixedBitSet {
    let mut roots = Vec::from_iter(0..ancestors.len());
    roots.sort_by_cached_key(|&root| ancestors[root].count_ones(..));
    let (mut levels, mut bases) = (vec![0; roots.len()], FixedBitSet::with_capacity(roots.len()));
    for (rank, &root) in roots.iter().enumerate().rev() {
        let descendants =
            roots[rank + 1..].iter().filter(|&&other| ancestors[other].contains(root));
        let level = compute_level(ancestors, &Vec::from_iter(descendants.copied()), &levels);
        let level = if latest_known.contains(&root) { Some(1) } else { level };
        bases.set(root, level.is_some_and(|level| level <= MAX_LEVEL));
        levels[root] = level.filter(|_| !required.contains(&root)).unwrap_or(0);
    }
    bases
}

/// Returns the level of the root whose `descendants` these are, ancestors first, if it is a base.
///
/// It is the base of some descendants only if each of its direct descendants is missing from the
/// ancestors of one of them. With one direct descendant, that one is always a later common ancestor.
fn compute_level(
    ancestors: &[FixedBitSet],
    descendants: &[usize],
    levels: &[usize],
) -> Option<usize> {
    let (mut direct_descendants, mut max_level) = (Vec::new(), None);
    for &descendant in descendants {
        if !direct_descendants.iter().any(|&direct| ancestors[descendant].contains(direct)) {
            direct_descendants.push(descendant);
            let others =
                descendants.iter().filter(|&&other| !ancestors[other].contains(descendant));
            max_level = max_level.max(Some(others.map(|&other| levels[other]).min()? + 1));
        }
    }
    max_level
}

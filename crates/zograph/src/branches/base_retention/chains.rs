//! Reduces the order of the roots to those at which it branches, so that its size follows the forks
//! and merges, and not the tags and pins.

use std::collections::BTreeSet;
use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::order;

/// Consecutive roots, each of which has the ancestors of the previous one and itself.
pub(super) struct Chain {
    pub(super) roots: Range<usize>,
    /// The ancestors of the last root, itself included.
    pub(super) ancestors: FixedBitSet,
}

/// The chains of all roots, in the order of their numbers.
#[derive(Default)]
pub(super) struct RootOrder(Vec<Chain>);

impl RootOrder {
    pub(super) fn push_chain(&mut self, chain: Chain) {
        self.0.push(chain);
    }

    /// Like [`order::find_bases`], in time that is quadratic only in the boundary roots.
    pub(super) fn find_bases(
        self,
        required: &BTreeSet<usize>,
        latest_known: &BTreeSet<usize>,
    ) -> BTreeSet<usize> {
        let roots = self.list_boundary_roots(latest_known);
        let mut ancestors = Vec::new();
        for chain in self.0 {
            let mut members = FixedBitSet::with_capacity(roots.len());
            members.extend((0..roots.len()).filter(|&it| chain.ancestors.contains(roots[it])));
            let end = roots.partition_point(|&root| root < chain.roots.end);
            for index in ancestors.len()..end {
                let mut members = members.clone();
                members.remove_range(index + 1..end);
                ancestors.push(members);
            }
        }
        let renumber = |set: &BTreeSet<usize>| {
            set.iter().filter_map(|root| roots.binary_search(root).ok()).collect()
        };
        let bases = order::find_bases(&ancestors, &renumber(required), &renumber(latest_known));
        bases.ones().map(|index| roots[index]).collect()
    }

    /// Splits the chains after each root of `latest_known`, and wherever a set of ancestors begins or
    /// ends, and lists the first and last root of each part.
    ///
    /// Other roots relate to all of a part alike. A root before its last has one direct descendant,
    /// so it is no base and has level 0, and the first stands for all of them.
    fn list_boundary_roots(&self, latest_known: &BTreeSet<usize>) -> Vec<usize> {
        let root_count = self.0.last().map_or(0, |chain| chain.roots.end);
        let mut starts = FixedBitSet::with_capacity(root_count + 1);
        starts.extend(latest_known.iter().map(|root| root + 1));
        for Chain { roots, ancestors } in &self.0 {
            starts.extend([roots.start, roots.end]);
            for root in ancestors.ones() {
                starts.extend((root == 0 || !ancestors.contains(root - 1)).then_some(root));
                starts.extend((!ancestors.contains(root + 1)).then_some(root + 1));
            }
        }
        (0..root_count).filter(|&root| starts.contains(root) || starts.contains(root + 1)).collect()
    }
}

#[cfg(test)]
mod tests {
    use zograph_store::Runtime;

    use super::*;

    const BRANCH_COUNT: usize = 4;

    /// Returns a random history of branches with `root_count` roots each and `merge_count` merges,
    /// as chains, and as the number of ancestors that each root has in each branch.
    fn generate_history(
        random: &Runtime,
        root_count: usize,
        merge_count: usize,
    ) -> (RootOrder, Vec<[usize; BRANCH_COUNT]>) {
        let draw_below = |bound: usize| random.generate_u64() as usize % bound;
        let mut vectors = vec![[0; BRANCH_COUNT]; BRANCH_COUNT * root_count];
        for version in 0..root_count {
            for branch in 0..BRANCH_COUNT {
                let root = branch * root_count + version;
                if version > 0 {
                    vectors[root] = vectors[root - 1];
                    if draw_below(vectors.len()) < merge_count {
                        let source = draw_below(BRANCH_COUNT) * root_count + draw_below(version);
                        vectors[root] =
                            std::array::from_fn(|it| vectors[root][it].max(vectors[source][it]));
                    }
                }
                vectors[root][branch] = version + 1;
            }
        }
        let (mut order, mut start) = (RootOrder::default(), 0);
        for end in 1..=vectors.len() {
            let mut continued = vectors[end - 1];
            continued[(end - 1) / root_count] += 1;
            if end % root_count == 0 || vectors[end] != continued {
                let ancestors = build_ancestors(&vectors[end - 1], root_count);
                order.push_chain(Chain { roots: start..end, ancestors });
                start = end;
            }
        }
        (order, vectors)
    }

    fn build_ancestors(vector: &[usize; BRANCH_COUNT], root_count: usize) -> FixedBitSet {
        let mut ancestors = FixedBitSet::with_capacity(BRANCH_COUNT * root_count);
        for (branch, count) in vector.iter().enumerate() {
            ancestors.insert_range(branch * root_count..branch * root_count + count);
        }
        ancestors
    }

    #[tokio::test]
    async fn the_reduced_order_has_the_bases_of_the_whole() {
        let (random, root_count) = (Runtime::seeded(1), 30);
        for merge_count in (0..500).map(|index| index % 100) {
            let (order, vectors) = generate_history(&random, root_count, merge_count);
            let draw_roots = |count| -> BTreeSet<_> {
                (0..count).map(|_| random.generate_u64() as usize % vectors.len()).collect()
            };
            let (required, latest_known) = (draw_roots(10), draw_roots(2));
            let ancestors =
                Vec::from_iter(vectors.iter().map(|it| build_ancestors(it, root_count)));
            let expected = order::find_bases(&ancestors, &required, &latest_known);
            assert_eq!(order.find_bases(&required, &latest_known), expected.ones().collect());
        }
    }

    #[tokio::test]
    async fn tags_between_merges_add_no_boundary_roots() {
        let (order, _) = generate_history(&Runtime::seeded(1), 20_000, 10);
        assert!(order.list_boundary_roots(&BTreeSet::new()).len() < 100);
    }
}

//! The commit that an indexer sends for one changed file.

use rand::RngExt;
use rand::rngs::SmallRng;

use super::{Change, Workload};
use crate::dataset::{Group, Member, sample_size_factor};

/// Mean row counts. With the file, the counter and an import of each external symbol, a commit has
/// 20 rows on average.
const MEAN_SYMBOL_COUNT: f64 = 4.0;
const MEAN_EXTERNAL_SYMBOL_COUNT: f64 = 1.0;
const MEAN_IMPORT_COUNT: f64 = 6.0;
const MEAN_CALLER_COUNT: f64 = 2.0;
const CALLS_PER_CALLER: usize = 3;
/// Limits a commit to about 2,000 rows.
const MAX_SIZE_FACTOR: f64 = 110.0;

impl Workload {
    /// Returns the changes that bring a Zipf file to `generation`. The first one is the guard.
    pub(super) fn generate_indexer_changes(
        &self,
        generation: i64,
        random: &mut SmallRng,
    ) -> Vec<Change> {
        let dataset = &self.dataset;
        let file = dataset.sample_popular(self.file, random);
        let size_factor = sample_size_factor(random).min(MAX_SIZE_FACTOR);
        let symbol_limit = dataset.count_groups(self.symbol);
        let [symbol_count, external_count, import_count, caller_count] =
            [MEAN_SYMBOL_COUNT, MEAN_EXTERNAL_SYMBOL_COUNT, MEAN_IMPORT_COUNT, MEAN_CALLER_COUNT]
                .map(|mean| {
                    ((mean * size_factor + random.random::<f64>()) as u32).min(symbol_limit)
                });
        let first_symbol = dataset.get_neighbourhood_start(file, self.symbol);
        let get_own_group =
            |table, offset| Group { table, index: (first_symbol + offset) % symbol_limit };

        let node = Member { value: generation, ..Member::default() };
        let mut changes =
            vec![Change::RequireRevisionBelow(file, generation), Change::Upsert(file, node)];
        for offset in 0..symbol_count {
            changes.push(Change::Upsert(get_own_group(self.symbol, offset), node));
        }
        let import_group = Group { table: self.imports, ..file };
        let mut imports = dataset.generate_rows(import_group, import_count as usize, random);
        for _ in 0..external_count {
            let offset = dataset.sample_popular(self.symbol, random).index;
            let external = self.get_new_group(self.symbol, offset);
            if imports.iter().all(|import| import.target != external.index) {
                changes.push(Change::InsertIfAbsent(external, node));
                imports.push(Member { target: external.index, ..node });
            }
        }
        changes.push(Change::ReplaceEdges(import_group, imports));
        for offset in 0..caller_count {
            let group = get_own_group(self.calls, offset);
            let calls = dataset.generate_rows(group, CALLS_PER_CALLER, random);
            changes.push(Change::ReplaceEdges(group, calls));
        }
        changes.push(Change::Increment(self.get_counter()));
        changes
    }
}

#[cfg(test)]
mod tests {
    use crate::dataset::Dataset;
    use crate::workload::tests::count_rows;
    use crate::workload::{Workload, Write, WriteKind};

    #[test]
    fn commits_have_20_rows_on_average_and_a_heavy_tail() {
        let workload = Workload::new(Dataset::new(1.0, 1).unwrap()).unwrap();
        let generate = |seed| workload.generate_changes(Write::new(WriteKind::Indexer, seed));
        let mut row_counts: Vec<_> = (0..10_000).map(|seed| count_rows(&generate(seed))).collect();
        row_counts.sort_unstable();
        let total_row_count: usize = row_counts.iter().sum();
        assert!((190_000..210_000).contains(&total_row_count), "{total_row_count} rows");
        let (median, p99) = (row_counts[5000], row_counts[9900]);
        assert!(median <= 11 && p99 >= 130, "median {median}, p99 {p99}");
    }
}

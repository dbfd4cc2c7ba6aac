//! The expected rows of the agents' queries.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::agents::queries::{Query, QueryKind, QueryRow};
use crate::dataset::{Group, Key, SYMBOLS_PER_PACKAGE, TableIndex, compute_name_code};
use crate::model::{Model, RowChange};
use crate::session::PAGE_SIZE;
use crate::workload::Workload;

/// The references to one symbol.
#[derive(Default)]
struct IncomingReferences {
    count: i64,
    /// Lines by file and ordinal. It may lack the references that are never on the first page.
    lines: BTreeMap<(u32, u32), i64>,
    /// The number of entries of `lines` that no commit deletes.
    permanent_count: usize,
}

/// Evaluates queries on a `Model`. It adds the two access paths that the model lacks, for the
/// symbols and names that were queried.
pub(super) struct QueryEvaluator<'a> {
    workload: &'a Workload,
    references_by_symbol: HashMap<u32, IncomingReferences>,
    symbols_by_name_code: HashMap<u32, BTreeSet<u32>>,
}

/// Calls `scan` on one range of `0..count` per core, and returns the results in order.
fn scan_in_parallel<T: Send>(
    count: u32,
    scan: impl Fn(std::ops::Range<u32>) -> T + Sync,
) -> Vec<T> {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
    let (part_size, scan) = (count.div_ceil(thread_count).max(1), &scan);
    std::thread::scope(|scope| {
        let starts = (0..count).step_by(part_size as usize);
        let threads: Vec<_> = starts
            .map(|start| scope.spawn(move || scan(start..count.min(start + part_size))))
            .collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

impl<'a> QueryEvaluator<'a> {
    /// Generates all initial references and names once, if `queries` need them. Only the references
    /// of `replaced_files` may be deleted later.
    pub(super) fn new(
        workload: &'a Workload,
        queries: impl Iterator<Item = Query>,
        replaced_files: &HashSet<u32>,
    ) -> Self {
        let mut evaluator = Self {
            workload,
            references_by_symbol: HashMap::new(),
            symbols_by_name_code: HashMap::new(),
        };
        for Query { kind, node } in queries {
            match kind {
                QueryKind::IncomingReferences | QueryKind::ReferenceCount => {
                    evaluator.references_by_symbol.entry(node.index).or_default();
                }
                QueryKind::SymbolsByName => {
                    evaluator.symbols_by_name_code.entry(compute_name_code(node, 0)).or_default();
                }
                _ => {}
            }
        }
        if !evaluator.references_by_symbol.is_empty() {
            evaluator.add_initial_references(replaced_files);
        }
        if !evaluator.symbols_by_name_code.is_empty() {
            for index in 0..workload.dataset.count_groups(workload.symbol) {
                let group = Group { table: workload.symbol, index };
                if let Some(symbols) = evaluator.find_symbols_by_name(group, Some(0)) {
                    symbols.insert(index);
                }
            }
        }
        evaluator
    }

    fn add_initial_references(&mut self, replaced_files: &HashSet<u32>) {
        let Workload { dataset, references: table, .. } = self.workload;
        let parts = scan_in_parallel(dataset.count_groups(*table), |files| {
            let mut part = HashMap::<u32, IncomingReferences>::new();
            for index in files {
                let is_permanent = !replaced_files.contains(&index);
                for member in dataset.generate_members(Group { table: *table, index }) {
                    if !self.references_by_symbol.contains_key(&member.target) {
                        continue;
                    }
                    let references = part.entry(member.target).or_default();
                    references.count += 1;
                    if references.permanent_count < PAGE_SIZE {
                        references.lines.insert((index, member.ordinal), member.value);
                        references.permanent_count += usize::from(is_permanent);
                    }
                }
            }
            part
        });
        for (symbol, part) in parts.into_iter().flatten() {
            let references = self.references_by_symbol.entry(symbol).or_default();
            references.count += part.count;
            if references.permanent_count < PAGE_SIZE {
                references.lines.extend(part.lines);
                references.permanent_count += part.permanent_count;
            }
        }
    }

    fn find_symbols_by_name(
        &mut self,
        symbol: Group,
        revision: Option<i64>,
    ) -> Option<&mut BTreeSet<u32>> {
        self.symbols_by_name_code.get_mut(&compute_name_code(symbol, revision?))
    }

    pub(super) fn apply_row_change(&mut self, change: RowChange) {
        let RowChange { group, target, ordinal, before, after } = change;
        if group.table == self.workload.symbol {
            if let Some(symbols) = self.find_symbols_by_name(group, before) {
                symbols.remove(&group.index);
            }
            if let Some(symbols) = self.find_symbols_by_name(group, after) {
                symbols.insert(group.index);
            }
        } else if group.table == self.workload.references
            && let Some(references) = self.references_by_symbol.get_mut(&target)
        {
            references.count += i64::from(after.is_some()) - i64::from(before.is_some());
            match after {
                Some(line) => references.lines.insert((group.index, ordinal), line),
                None => references.lines.remove(&(group.index, ordinal)),
            };
        }
    }

    /// `query` must be one of those that were passed to `new`.
    pub(super) fn evaluate_query(&self, model: &Model, query: Query) -> Vec<QueryRow> {
        let Workload { dataset, file, symbol, references, defines, calls, .. } = self.workload;
        let index = query.node.index;
        let list_edges = |table: &TableIndex, index, limit| {
            model.list_members(Group { table: *table, index }, limit).into_iter()
        };
        let build_symbol_row = |index| {
            let row = model.build_rows(Group { table: *symbol, index }, 1).pop()?;
            Some(vec![row.key?, Key::Text(row.name?), Key::Integer(row.revision?)])
        };
        let build_reference_row = |table: &TableIndex, (index, ordinal): (u32, u32), line| {
            let key = dataset.build_key(Group { table: *table, index });
            vec![key, Key::Integer(ordinal.into()), Key::Integer(line)]
        };
        match query.kind {
            QueryKind::Symbol => Vec::from_iter(build_symbol_row(index)),
            QueryKind::OutgoingReferences => list_edges(references, index, PAGE_SIZE)
                .map(|edge| build_reference_row(symbol, (edge.target, edge.ordinal), edge.value))
                .collect(),
            QueryKind::IncomingReferences => {
                let lines = self.references_by_symbol[&index].lines.iter().take(PAGE_SIZE);
                lines.map(|(key, line)| build_reference_row(file, *key, *line)).collect()
            }
            QueryKind::DefinedSymbols => {
                let rows = list_edges(defines, index, usize::MAX).filter_map(|edge| {
                    Some([vec![Key::Integer(edge.value)], build_symbol_row(edge.target)?].concat())
                });
                Vec::from_iter(BTreeSet::from_iter(rows))
            }
            QueryKind::SymbolsByName => {
                let symbols = &self.symbols_by_name_code[&compute_name_code(query.node, 0)];
                symbols.iter().copied().filter_map(build_symbol_row).collect()
            }
            QueryKind::Callees { depth } => {
                let (mut callees, mut frontier) = (BTreeSet::new(), vec![index]);
                for _ in 0..depth {
                    let edges =
                        frontier.iter().flat_map(|index| list_edges(calls, *index, usize::MAX));
                    let targets = edges.map(|edge| edge.target);
                    frontier = targets.filter(|target| callees.insert(*target)).collect();
                }
                callees.into_iter().take(PAGE_SIZE).filter_map(build_symbol_row).collect()
            }
            QueryKind::PackageCallTotals => {
                let start = index - index % SYMBOLS_PER_PACKAGE;
                let callers = start..start + SYMBOLS_PER_PACKAGE;
                let edges = callers.flat_map(|index| list_edges(calls, index, usize::MAX));
                let (count, sum) =
                    edges.fold((0, 0), |(count, sum), edge| (count + 1, sum + edge.value));
                vec![vec![Key::Integer(count), Key::Integer(sum)]]
            }
            QueryKind::ReferenceCount => {
                vec![vec![Key::Integer(self.references_by_symbol[&index].count)]]
            }
        }
    }
}

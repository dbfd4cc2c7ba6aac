//! Checks every answer of a benchmark against a replay of the log.

mod queries;
mod read_back;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{Hash, Hasher};

use anyhow::Result;

use self::queries::QueryEvaluator;
use crate::agents::feed::{FeedRecord, digest_change};
use crate::agents::queries::QueryRecord;
use crate::api::{Api, LogEntry};
use crate::dataset::{Dataset, Group, Member};
use crate::model::{Model, RowChange};
use crate::report::Report;
use crate::session::{PAGE_SIZE, ReadRecord, WriteOutcome};
use crate::workload::{Change, Workload, Write};

/// What the clients of a benchmark were told.
#[derive(Default)]
pub(crate) struct Observations {
    pub writes: Vec<(Write, WriteOutcome)>,
    pub reads: Vec<ReadRecord>,
    pub queries: Vec<QueryRecord>,
    pub feed_commits: Vec<FeedRecord>,
    /// Wrong answers that needed no replay to be noticed.
    pub violations: Vec<String>,
}

/// Summarizes a page, so that millions of reads can be kept until the replay.
pub(crate) fn digest_rows(rows: &[impl Hash]) -> u64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
    rows.hash(&mut hasher);
    hasher.finish()
}

/// Checks that versions count from 1 without gaps and that no write ID repeats, and returns the
/// version of each write ID.
pub(crate) fn index_log<'a>(
    log: &'a [LogEntry],
    violations: &mut Vec<String>,
) -> HashMap<&'a str, u64> {
    let mut versions = HashMap::with_capacity(log.len());
    let mut previous_version = 0;
    for LogEntry { version, write_id } in log {
        if *version != previous_version + 1 {
            violations.push(format!("log order: version {version} follows {previous_version}"));
        }
        previous_version = *version;
        if let Some(first) = versions.insert(write_id.as_str(), *version) {
            violations.push(format!("duplicate: {write_id} has versions {first} and {version}"));
        }
    }
    versions
}

/// Checks that `log` has each acknowledged write at its version, and no refused one.
fn check_write_outcomes(
    workload: &Workload,
    log: &[LogEntry],
    writes: &[(Write, WriteOutcome)],
    model: &mut Model,
    violations: &mut Vec<String>,
) {
    let versions = index_log(log, violations);
    for &(write, outcome) in writes {
        let write_id = write.format_id();
        match (outcome, versions.get(write_id.as_str()).copied()) {
            (WriteOutcome::Committed(version), logged) if logged != Some(version) => violations
                .push(format!(
                    "lost write: {write_id} was acknowledged at {version}, the log has {logged:?}"
                )),
            (WriteOutcome::Refused | WriteOutcome::Conflict { .. }, Some(version)) => {
                violations.push(format!("refused write: {write_id} is in the log at {version}"));
            }
            // Reading these groups back shows that a write outside the log left no row.
            (_, None) => {
                for change in workload.generate_changes(write) {
                    model.track_group(change.get_group());
                }
            }
            _ => {}
        }
    }
}

/// Checks the observations against `log`, and returns the model at the last version.
fn replay_log<'a>(
    workload: &'a Workload,
    log: &[LogEntry],
    observations: &mut Observations,
) -> Model<'a> {
    let Observations { writes, reads, queries, feed_commits, violations } = observations;
    let mut model = Model::new(&workload.dataset);
    check_write_outcomes(workload, log, writes, &mut model, violations);
    reads.sort_unstable_by_key(|read| (read.version, read.group));
    let mut remaining_reads =
        reads.chunk_by(|a, b| (a.version, a.group) == (b.version, b.group)).peekable();
    queries.sort_unstable_by_key(|record| record.version);
    let mut remaining_queries = queries.iter().peekable();
    let mut remaining_feed_commits = feed_commits.iter().peekable();
    let replaced_files =
        if queries.is_empty() { HashSet::new() } else { find_replaced_files(workload, log) };
    let mut evaluator =
        QueryEvaluator::new(workload, queries.iter().map(|record| record.query), &replaced_files);
    let mut generations = BTreeSet::new();
    for entry in log {
        let feed_commit =
            remaining_feed_commits.next_if(|record| record.entry.version <= entry.version);
        let mut feed_digest = 0_u64;
        if let Some(write) = Write::parse_id(&entry.write_id) {
            for change in workload.generate_changes(write) {
                if model.is_failed_guard(&change) {
                    violations
                        .push(format!("invalid commit: the guard of {} failed", entry.write_id));
                }
                if let Change::RequireRevisionBelow(file, generation) = change {
                    generations.insert((file, generation));
                }
                model.apply_change(&change, |row| {
                    evaluator.apply_row_change(row);
                    if feed_commit.is_some() {
                        feed_digest =
                            feed_digest.wrapping_add(digest_row_change(&workload.dataset, row));
                    }
                });
            }
        }
        if feed_commit.is_some_and(|record| record.entry != *entry || record.digest != feed_digest)
        {
            violations.push(format!("wrong feed: version {} differs from the log", entry.version));
        }
        while let Some(&QueryRecord { query, version, digest }) =
            remaining_queries.next_if(|record| record.version <= entry.version)
        {
            if digest != digest_rows(&evaluator.evaluate_query(&model, query)) {
                let (text, value) = (query.build_text(), query.build_parameter(workload));
                violations.push(format!("wrong query: {text} with {value:?} at version {version}"));
            }
        }
        while let Some(equal_reads) =
            remaining_reads.next_if(|reads| reads[0].version <= entry.version)
        {
            let ReadRecord { group, version, .. } = equal_reads[0];
            let expected_digest = digest_rows(&model.build_rows(group, PAGE_SIZE));
            if equal_reads.iter().any(|read| read.digest != expected_digest) {
                let request = workload.dataset.build_read_request(group, PAGE_SIZE);
                violations.push(format!("wrong read: {request} at version {version}"));
            }
        }
    }
    let unknown_version = (remaining_reads.next().map(|reads| reads[0].version))
        .or(remaining_queries.next().map(|record| record.version))
        .or(remaining_feed_commits.next().map(|record| record.entry.version));
    if let Some(version) = unknown_version {
        violations.push(format!("unknown version: a read saw {version}, beyond the log"));
    }
    violations.extend(find_false_conflicts(workload, writes, &generations));
    model
}

fn digest_row_change(dataset: &Dataset, change: RowChange) -> u64 {
    let RowChange { group, target, ordinal, before, after } = change;
    let build_row = |value| dataset.build_row(group, Member { target, ordinal, value });
    digest_change(
        dataset.get_table(group.table).name,
        [before.map(build_row), after.map(build_row)],
    )
}

/// Returns the files whose references a commit of `log` replaces.
fn find_replaced_files(workload: &Workload, log: &[LogEntry]) -> HashSet<u32> {
    let writes = log.iter().filter_map(|entry| Write::parse_id(&entry.write_id));
    let find_file = |change| match change {
        Change::ReplaceEdges(group, _) if group.table == workload.references => Some(group.index),
        _ => None,
    };
    writes.flat_map(|write| workload.generate_changes(write)).filter_map(find_file).collect()
}

/// A conflict needs a commit of the same file that was sent between the request and its response.
/// `generations` has the file and the generation of each indexer commit in the log.
fn find_false_conflicts(
    workload: &Workload,
    writes: &[(Write, WriteOutcome)],
    generations: &BTreeSet<(Group, i64)>,
) -> impl Iterator<Item = String> {
    writes.iter().filter_map(|&(write, outcome)| {
        let WriteOutcome::Conflict { response_generation } = outcome else { return None };
        let file = workload.generate_changes(write)[0].get_group();
        let next_commit = generations.range((file, write.generation)..).next();
        next_commit
            .is_none_or(|commit| *commit > (file, response_generation))
            .then(|| format!("false conflict: no commit supersedes {}", write.format_id()))
    })
}

/// Reads the log of `main`, checks all observations, and reads back up to about `row_limit` rows.
pub(crate) async fn verify_database(
    api: &Api,
    workload: &Workload,
    mut observations: Observations,
    row_limit: usize,
    report: &mut Report,
) -> Result<()> {
    let log = api.read_log("main").await?;
    let model = replay_log(workload, &log, &mut observations);
    report.violations.append(&mut observations.violations);
    report.add("verified_log_entries", log.len());
    report.add("verified_reads", observations.reads.len());
    report.add("verified_queries", observations.queries.len());
    report.add("verified_feed_commits", observations.feed_commits.len());
    let version = log.last().map_or(0, |entry| entry.version);
    read_back::verify_rows(api, workload, &model, version, row_limit, report).await
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::agents::queries::{QUERY_MIX, Query};
    use crate::workload::WriteKind;

    const WRITES: [Write; 2] = [
        Write { kind: WriteKind::Small, seed: 1 << 40, generation: 0 },
        Write { kind: WriteKind::Small, seed: 2 << 40, generation: 0 },
    ];

    /// Replays a correct history of two writes and one read after `damage` has changed it.
    fn find_violations(damage: impl FnOnce(&mut Vec<LogEntry>, &mut Observations)) -> Vec<String> {
        let workload = Workload::new(Dataset::new(0.001, 1).unwrap()).unwrap();
        let build_entry =
            |(write, version): (&Write, u64)| LogEntry { version, write_id: write.format_id() };
        let mut log: Vec<LogEntry> = WRITES.iter().zip(1..).map(build_entry).collect();
        let change = workload.generate_changes(WRITES[1]).remove(0);
        let mut model = Model::new(&workload.dataset);
        model.apply_change(&change, drop);
        let digest = digest_rows(&model.build_rows(change.get_group(), PAGE_SIZE));
        let mut observations = Observations {
            writes: WRITES.into_iter().zip((1..).map(WriteOutcome::Committed)).collect(),
            reads: vec![ReadRecord { group: change.get_group(), version: 2, digest }],
            ..Observations::default()
        };
        damage(&mut log, &mut observations);
        replay_log(&workload, &log, &mut observations);
        observations.violations
    }

    fn assert_detects(prefix: &str, damage: impl FnOnce(&mut Vec<LogEntry>, &mut Observations)) {
        let violations = find_violations(damage);
        assert!(violations.iter().any(|text| text.starts_with(prefix)), "{prefix}: {violations:?}");
    }

    #[test]
    fn correct_history_has_no_violation() {
        assert_eq!(find_violations(|_, _| {}), Vec::<String>::new());
    }

    #[test]
    fn guards_and_conflicts_are_checked_against_generations() {
        // Equal seeds select the same file.
        let create_write = |offset| Write {
            kind: WriteKind::Indexer,
            seed: 1,
            generation: (1_i64 << 50) + offset,
        };
        let (older, newer) = (create_write(0_i64), create_write(10));
        let append = |log: &mut Vec<LogEntry>, write: Write| {
            log.push(LogEntry { version: log.len() as u64 + 1, write_id: write.format_id() });
        };
        let add_conflict = |response_generation| {
            move |log: &mut Vec<LogEntry>, observed: &mut Observations| {
                append(log, newer);
                observed.writes.push((older, WriteOutcome::Conflict { response_generation }));
            }
        };
        assert_eq!(find_violations(add_conflict(newer.generation)), Vec::<String>::new());
        assert_detects("false conflict", add_conflict(newer.generation - 1));
        assert_detects("refused write", |log, observed| {
            append(log, older);
            add_conflict(newer.generation)(log, observed);
        });
        assert_detects("invalid commit", |log, _| {
            append(log, newer);
            append(log, older);
        });
    }

    #[test]
    fn stale_answer_is_detected_for_each_query_kind() {
        let workload = Workload::new(Dataset::new(0.00002, 1).unwrap()).unwrap();
        let kinds = [WriteKind::Indexer, WriteKind::ReplaceFile, WriteKind::Indexer];
        let build_entry = |(kind, version): (&WriteKind, u64)| {
            let write =
                Write { kind: *kind, seed: version, generation: (1 << 50) + version as i64 };
            LogEntry { version, write_id: write.format_id() }
        };
        let mut log = vec![LogEntry { version: 1, write_id: "setup".to_owned() }];
        log.extend(kinds.iter().cycle().zip(2..=60).map(build_entry));
        let random = &mut rand::rngs::SmallRng::seed_from_u64(1);
        for (kind, _) in QUERY_MIX {
            let queries: Vec<_> =
                (0..100).map(|_| Query::sample_node(&workload, kind, random)).collect();
            let evaluator =
                QueryEvaluator::new(&workload, queries.iter().copied(), &HashSet::new());
            let model = Model::new(&workload.dataset);
            let verify_initial_rows_at = |version| {
                let build_record = |&query| {
                    let digest = digest_rows(&evaluator.evaluate_query(&model, query));
                    QueryRecord { query, version, digest }
                };
                let queries = queries.iter().map(build_record).collect();
                let mut observations = Observations { queries, ..Observations::default() };
                replay_log(&workload, &log, &mut observations);
                observations.violations.concat()
            };
            assert_eq!(verify_initial_rows_at(1), "", "{kind:?}");
            assert!(verify_initial_rows_at(60).starts_with("wrong query"), "{kind:?}");
            assert!(verify_initial_rows_at(61).starts_with("unknown version"), "{kind:?}");
        }
    }

    #[test]
    fn feed_commit_must_equal_its_log_entry_and_changes() {
        let add_empty_commit = |version, write_id: String| {
            move |log: &mut Vec<LogEntry>, observed: &mut Observations| {
                log.push(LogEntry { version: 3, write_id: "empty".to_owned() });
                let entry = LogEntry { version, write_id };
                observed.feed_commits.push(FeedRecord { entry, digest: 0 });
            }
        };
        assert_eq!(find_violations(add_empty_commit(3, "empty".into())), Vec::<String>::new());
        assert_detects("wrong feed", add_empty_commit(3, "other".into()));
        assert_detects("wrong feed", add_empty_commit(2, WRITES[1].format_id()));
        assert_detects("unknown version", add_empty_commit(4, "empty".into()));
    }

    #[test]
    fn each_check_detects_its_fault() {
        assert_detects("lost write", |log, _| log.truncate(1));
        assert_detects("log order", |log, _| log[1].version = 3);
        assert_detects("duplicate", |log, _| log.push(LogEntry { version: 3, ..log[0].clone() }));
        assert_detects("refused write", |_, observed| observed.writes[0].1 = WriteOutcome::Refused);
        assert_detects("wrong read", |_, observed| observed.reads[0].version = 1);
        assert_detects("unknown version", |_, observed| observed.reads[0].version = 3);
    }
}

//! Checks every answer of a benchmark against a replay of the log.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use crate::api::{Api, LogEntry, ReadResponse};
use crate::dataset::{Group, JsonRow, Key, mix_bits};
use crate::model::Model;
use crate::report::Report;
use crate::session::{PAGE_SIZE, ReadRecord, WriteOutcome};
use crate::workload::{Workload, Write};

const GROUPS_PER_REQUEST: usize = 50;
const ROWS_PER_REQUEST: usize = 5000;
const READ_CONCURRENCY: usize = 32;
const UNCHANGED_GROUPS_PER_TABLE: usize = 20;
const REVERSE_SAMPLE_SIZE: usize = 200;

/// What the clients of a benchmark were told.
#[derive(Default)]
pub(crate) struct Observations {
    pub writes: Vec<(Write, WriteOutcome)>,
    pub reads: Vec<ReadRecord>,
    /// Wrong answers that needed no replay to be noticed.
    pub violations: Vec<String>,
}

/// Summarizes a page, so that millions of reads can be kept until the replay.
pub(crate) fn digest_rows(rows: &[JsonRow]) -> u64 {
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

/// Checks the observations against `log`, and returns the model at the last version.
fn replay_log<'a>(
    workload: &'a Workload,
    log: &[LogEntry],
    observations: &mut Observations,
) -> Model<'a> {
    let Observations { writes, reads, violations } = observations;
    let mut model = Model::new(&workload.dataset);
    let versions = index_log(log, violations);
    for &(write, outcome) in writes.iter() {
        let write_id = write.format_id();
        match (outcome, versions.get(write_id.as_str()).copied()) {
            (WriteOutcome::Committed(version), logged) if logged != Some(version) => violations
                .push(format!(
                    "lost write: {write_id} was acknowledged at {version}, the log has {logged:?}"
                )),
            (WriteOutcome::Refused, Some(version)) => {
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
    reads.sort_unstable_by_key(|read| (read.version, read.group));
    let mut remaining_reads =
        reads.chunk_by(|a, b| (a.version, a.group) == (b.version, b.group)).peekable();
    for entry in log {
        if let Some(write) = Write::parse_id(&entry.write_id) {
            workload.generate_changes(write).iter().for_each(|change| model.apply_change(change));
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
    if let Some(reads) = remaining_reads.next() {
        violations
            .push(format!("unknown version: a read saw {}, beyond the log", reads[0].version));
    }
    model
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
    let version = log.last().map_or(0, |entry| entry.version);
    let reader = Reader { api, workload, model: &model, version };

    let mut groups: Vec<(Group, usize)> = model.list_tracked_groups().collect();
    report.add("rows_in_changed_groups", groups.iter().map(|group| group.1).sum::<usize>());
    groups.sort_unstable_by_key(|(group, _)| {
        mix_bits(version ^ (u64::from(group.index) << 32) ^ (u64::from(group.table) << 24))
    });
    let mut row_budget = row_limit;
    groups.retain(|(_, row_count)| {
        let remaining = row_budget.checked_sub(*row_count.max(&1));
        remaining.inspect(|remaining| row_budget = *remaining).is_some()
    });
    let reverse_violations = reader.verify_reverse_direction(&groups).await?;
    let (dataset, random) = (&workload.dataset, &mut SmallRng::seed_from_u64(version));
    for table in dataset.list_tables() {
        for _ in 0..UNCHANGED_GROUPS_PER_TABLE {
            let group = dataset.sample_uniform(table, random);
            groups.push((group, model.list_members(group, usize::MAX).len()));
        }
    }
    let (mut group_count, mut row_count) = (1, 0);
    let batches = groups.chunk_by(|previous, next| {
        (group_count, row_count) = (group_count + 1, row_count + previous.1);
        let has_capacity =
            group_count <= GROUPS_PER_REQUEST && row_count + next.1 <= ROWS_PER_REQUEST;
        if !has_capacity {
            (group_count, row_count) = (1, 0);
        }
        has_capacity
    });
    let checks: Vec<_> = batches.map(|batch| reader.verify_groups(batch)).collect();
    let violations: Vec<String> =
        stream::iter(checks).buffer_unordered(READ_CONCURRENCY).try_concat().await?;
    report.violations.extend(violations.into_iter().chain(reverse_violations));
    report.add("verified_rows", groups.iter().map(|group| group.1).sum::<usize>());
    Ok(())
}

/// Compares the database at one version with the model.
struct Reader<'a> {
    api: &'a Api,
    workload: &'a Workload,
    model: &'a Model<'a>,
    version: u64,
}

impl Reader<'_> {
    async fn read_first_pages(&self, requests: &[Value]) -> Result<ReadResponse<JsonRow>> {
        let body = json!({"version": self.version, "requests": requests});
        let response: ReadResponse<JsonRow> = self.api.post("/v1/read", &body).await?;
        ensure!(response.results.len() == requests.len(), "a read omitted results: {body}");
        Ok(response)
    }

    async fn verify_groups(&self, groups: &[(Group, usize)]) -> Result<Vec<String>> {
        let build_request = |&(group, row_count): &(Group, usize)| {
            self.workload.dataset.build_read_request(group, (row_count + 1).min(ROWS_PER_REQUEST))
        };
        let requests: Vec<Value> = groups.iter().map(build_request).collect();
        let pages = self.read_first_pages(&requests).await?.results;
        let mut violations = Vec::new();
        for (((group, _), request), page) in groups.iter().zip(&requests).zip(pages) {
            let actual = self.api.read_remaining_pages("main", self.version, request, page).await?;
            let expected = self.model.build_rows(*group, usize::MAX);
            if actual != expected {
                let position = actual.iter().zip(&expected).take_while(|(a, b)| a == b).count();
                violations.push(format!(
                    "wrong rows: {request} at version {}: row {position} is {}, expected {}",
                    self.version,
                    json!(actual.get(position)),
                    json!(expected.get(position)),
                ));
            }
        }
        Ok(violations)
    }

    /// Reads the first page of references to some symbols. Among the files of `groups` that this
    /// page covers, it must hold exactly the expected edges.
    async fn verify_reverse_direction(&self, groups: &[(Group, usize)]) -> Result<Vec<String>> {
        let Workload { dataset, references, symbol, .. } = self.workload;
        let mut sources: Vec<Group> = groups.iter().map(|group| group.0).collect();
        sources.retain(|group| group.table == *references);
        let mut expected_by_target: HashMap<u32, Vec<JsonRow>> = HashMap::new();
        for source in sources.iter().take(REVERSE_SAMPLE_SIZE) {
            let members = self.model.list_members(*source, usize::MAX);
            let newest = members.iter().max_by_key(|member| member.value);
            expected_by_target.extend(newest.map(|member| (member.target, Vec::new())));
        }
        sources.sort_unstable();
        for &source in &sources {
            for member in self.model.list_members(source, usize::MAX) {
                if let Some(rows) = expected_by_target.get_mut(&member.target) {
                    rows.push(dataset.build_row(source, member));
                }
            }
        }
        let source_keys: Vec<Option<Key>> =
            sources.iter().map(|source| Some(dataset.build_key(*source))).collect();
        let source_keys = &source_keys;
        let verify_target = |(index, mut expected): (u32, Vec<JsonRow>)| async move {
            let key = dataset.build_key(Group { table: *symbol, index });
            let request = json!({"op": "edges", "table": "References", "to": key, "limit": 1000});
            let page =
                self.read_first_pages(std::slice::from_ref(&request)).await?.results.remove(0);
            if let (Some(last), Some(_)) = (page.rows.last(), &page.next_cursor) {
                expected.retain(|row| (&row.from, row.ordinal) <= (&last.from, last.ordinal));
            }
            let actual =
                page.rows.iter().filter(|row| source_keys.binary_search(&row.from).is_ok());
            let violation = format!("wrong reverse edges: {request} at version {}", self.version);
            Ok(Vec::from_iter(actual.ne(&expected).then_some(violation)))
        };
        let checks: Vec<_> = expected_by_target.into_iter().map(verify_target).collect();
        stream::iter(checks).buffer_unordered(READ_CONCURRENCY).try_concat().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dataset::Dataset;
    use crate::workload::WriteKind;

    const WRITES: [Write; 2] = [
        Write { kind: WriteKind::Small, seed: 1 << 40 },
        Write { kind: WriteKind::Small, seed: 2 << 40 },
    ];

    /// Replays a correct history of two writes and one read after `damage` has changed it.
    fn find_violations(damage: impl FnOnce(&mut Vec<LogEntry>, &mut Observations)) -> Vec<String> {
        let workload = Workload::new(Dataset::new(0.001, 1).unwrap()).unwrap();
        let build_entry =
            |(write, version): (&Write, u64)| LogEntry { version, write_id: write.format_id() };
        let mut log: Vec<LogEntry> = WRITES.iter().zip(1..).map(build_entry).collect();
        let change = workload.generate_changes(WRITES[1]).remove(0);
        let mut model = Model::new(&workload.dataset);
        model.apply_change(&change);
        let digest = digest_rows(&model.build_rows(change.get_group(), PAGE_SIZE));
        let mut observations = Observations {
            writes: WRITES.into_iter().zip((1..).map(WriteOutcome::Committed)).collect(),
            reads: vec![ReadRecord { group: change.get_group(), version: 2, digest }],
            violations: Vec::new(),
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
    fn each_check_detects_its_fault() {
        assert_detects("lost write", |log, _| log.truncate(1));
        assert_detects("log order", |log, _| log[1].version = 3);
        assert_detects("duplicate", |log, _| log.push(LogEntry { version: 3, ..log[0].clone() }));
        assert_detects("refused write", |_, observed| observed.writes[0].1 = WriteOutcome::Refused);
        assert_detects("wrong read", |_, observed| observed.reads[0].version = 1);
        assert_detects("unknown version", |_, observed| observed.reads[0].version = 3);
    }
}

//! Reads rows back from the database and compares them with the model.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use crate::api::{Api, ReadResponse};
use crate::dataset::{Group, JsonRow, Key, mix_bits};
use crate::model::Model;
use crate::report::Report;
use crate::workload::Workload;

const GROUPS_PER_REQUEST: usize = 50;
const ROWS_PER_REQUEST: usize = 5000;
const READ_CONCURRENCY: usize = 32;
const UNCHANGED_GROUPS_PER_TABLE: usize = 20;
const REVERSE_SAMPLE_SIZE: usize = 200;

/// Compares up to about `row_limit` changed rows, and a sample of the others, at `version`.
pub(super) async fn verify_rows(
    api: &Api,
    workload: &Workload,
    model: &Model<'_>,
    version: u64,
    row_limit: usize,
    report: &mut Report,
) -> Result<()> {
    let reader = Reader { api, workload, model, version };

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

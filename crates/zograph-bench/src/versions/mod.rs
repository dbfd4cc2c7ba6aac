//! Operations on a database's history, each on new server processes.

pub(crate) mod log;
pub(crate) mod maintenance;
pub(crate) mod merge;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_128_with_seed;
use zograph_emulator::Profile;

use crate::api::{Api, Receipt, RetryPolicy};
use crate::cluster::{Cluster, ClusterOptions};
use crate::http::{Response, encode_body, encode_query_value};
use crate::report::Report;

const ROWS_PER_COMMIT: usize = 10_000;
const CONCURRENT_COMMIT_COUNT: usize = 4;
const ROLE_POLL_INTERVAL: Duration = Duration::from_millis(300);

/// A row of the table `Item`. `value` and `text` change together, and `mark` by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Item {
    id: u64,
    value: u64,
    mark: u64,
    text: String,
}

#[derive(Deserialize)]
struct Change<Row> {
    version: u64,
    before: Option<Row>,
    after: Option<Row>,
}

/// A page of a diff, of the change feed or of a row's history.
#[derive(Deserialize)]
struct ChangePage<Row> {
    changes: Vec<Change<Row>>,
}

/// A new database with the node table `Item` and the edge table `Link`. Its emulator has latency
/// only during [`Self::measure`].
struct Fixture {
    api: Api,
    profile: Profile,
    seed: u64,
}

impl Fixture {
    /// Starts the cluster, and commits the items `0..item_count` with the value 0.
    async fn start(options: &ClusterOptions, item_count: u64) -> Result<Self> {
        ensure!(options.server_urls.is_empty(), "this benchmark starts its own servers");
        let profile = Profile::from_str(&options.profile, false).map_err(anyhow::Error::msg)?;
        let api = Api::new(Arc::new(Cluster::start(options, &[]).await?), false);
        api.cluster.store.set_profile(Profile::None).await?;
        let fixture = Self { api, profile, seed: rand::random() };
        let columns = [("id", "int64"), ("value", "int64"), ("mark", "int64"), ("text", "string")]
            .map(|(name, column_type)| json!({"name": name, "type": column_type}));
        let tables = vec![
            json!({"op": "create_table", "table": "Item", "kind": "node", "primary_key": "id",
                "columns": columns}),
            json!({"op": "create_table", "table": "Link", "kind": "edge", "from": "Item",
                "to": "Item", "columns": [columns[1]]}),
        ];
        fixture.commit_mutations("main", tables).await?;
        let items = (0..item_count).map(|id| fixture.create_item(id, 0));
        fixture.upsert_rows("main", "Item", items).await?;
        Ok(fixture)
    }

    fn hash_numbers(&self, numbers: [u64; 2]) -> u128 {
        xxh3_128_with_seed(numbers.map(u64::to_le_bytes).as_flattened(), self.seed)
    }

    fn create_item(&self, id: u64, value: u64) -> Item {
        Item { id, value, mark: 0, text: format!("{:x}", self.hash_numbers([id, value])) }
    }

    /// Returns the version of the commit.
    async fn commit_mutations(&self, branch: &str, mutations: Vec<Value>) -> Result<u64> {
        let write_id = format!("{:x}", rand::random::<u128>());
        let body = json!({"branch": branch, "write_id": write_id, "mutations": mutations});
        Ok(self.api.post::<Receipt>("/v1/commit", &body).await?.version)
    }

    /// Returns the version of the last commit.
    async fn upsert_rows(
        &self,
        branch: &str,
        table: &str,
        rows: impl IntoIterator<Item = impl Serialize>,
    ) -> Result<u64> {
        let mutations =
            stream::iter(rows).map(|row| json!({"op": "upsert", "table": table, "row": row}));
        let commits = mutations.chunks(ROWS_PER_COMMIT).map(|it| self.commit_mutations(branch, it));
        let versions = commits.buffer_unordered(CONCURRENT_COMMIT_COUNT);
        versions.try_fold(0, async |last, version| Ok(version.max(last))).await
    }

    async fn create_fork(&self, name: &str) -> Result<()> {
        let body = json!({"branch": name, "source": "main", "write_id": "fork"});
        self.api.post::<Receipt>("/v1/branches", &body).await.map(drop)
    }

    async fn read_rows<Row: DeserializeOwned>(
        &self,
        branch: &str,
        read: Value,
    ) -> Result<Vec<Row>> {
        let body = json!({"branch": branch, "requests": [read]});
        let mut response: crate::api::ReadResponse<Row> = self.api.post("/v1/read", &body).await?;
        let page = response.results.swap_remove(0);
        self.api.read_remaining_pages(branch, response.version, &read, page).await
    }

    /// Follows the cursors of a GET of `path`, or of a POST of a `body` that is not null, on one
    /// server. It stops at the last page, or at one with `last_version`, and parses no row.
    async fn fetch_pages(
        &self,
        path: &str,
        mut body: Value,
        last_version: Option<u64>,
    ) -> Result<Vec<Response>> {
        #[derive(Deserialize)]
        struct Progress {
            next_cursor: Option<String>,
            #[serde(default)]
            commits: Vec<Receipt>,
        }
        let policy = RetryPolicy { first_server: Some(0), ..RetryPolicy::default() };
        let method = if body.is_null() { Method::GET } else { Method::POST };
        let (mut pages, mut url) = (Vec::new(), path.to_owned());
        loop {
            let page =
                self.api.send(method.clone(), &url, encode_body(&body), policy).await.result?;
            let Progress { next_cursor, commits } = page.parse()?;
            pages.push(page);
            let is_last = commits.iter().any(|commit| Some(commit.version) == last_version);
            match next_cursor.filter(|_| !is_last) {
                None => return Ok(pages),
                Some(cursor) if method == Method::POST => body["cursor"] = cursor.into(),
                Some(cursor) => url = format!("{path}&cursor={}", encode_query_value(&cursor)),
            }
        }
    }

    /// Replaces the servers, runs `operation`, and reports its duration and cost as `name`.
    async fn measure<T>(
        &self,
        name: &str,
        report: &mut Report,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let cluster = &self.api.cluster;
        // The role of a killed committer would add a takeover to the operation.
        while !cluster.find_committers().await.is_empty() {
            tokio::time::sleep(ROLE_POLL_INTERVAL).await;
        }
        tokio::time::sleep(ROLE_POLL_INTERVAL).await;
        cluster.restart_all_servers().await?;
        cluster.store.set_profile(self.profile).await?;
        let read_usage = async || {
            let usage = cluster.read_server_usage();
            let request_count = cluster.store.read_counts().await.map_or(0, |it| it["requests"]);
            (usage.iter().map(|usage| usage.cpu_seconds).sum::<f64>(), request_count)
        };
        let ((start_cpu_s, start_request_count), start) = (read_usage().await, Instant::now());
        let result = operation.await?;
        let duration_s = start.elapsed().as_secs_f64();
        let (cpu_s, request_count) = read_usage().await;
        cluster.store.set_profile(Profile::None).await?;
        let usage = cluster.read_server_usage();
        let peaks = usage.iter().take(cluster.get_server_count()).map(|it| it.peak_memory_mib);
        report.add_number(format!("{name}_s"), duration_s);
        report.add_number(format!("{name}_cpu_s"), cpu_s - start_cpu_s);
        report.add_number(format!("{name}_peak_mib"), peaks.fold(0.0, f64::max));
        report.add(format!("{name}_store_requests"), request_count - start_request_count);
        report.add_headlines(&[&format!("{name}_s")]);
        eprintln!("{name}: {duration_s:.2} s");
        Ok(result)
    }

    /// Runs the steps of a benchmark. Their first error is a violation.
    async fn run_steps(
        &self,
        steps: impl AsyncFnOnce(&mut Report) -> Result<()>,
    ) -> Result<Report> {
        let mut report = Report::default();
        let result = steps(&mut report).await;
        report.violations.extend(result.err().map(|error| format!("wrong answer: {error:#}")));
        report.add_cluster(&self.api.cluster);
        Ok(report)
    }
}

fn parse_changes<Row: DeserializeOwned>(pages: &[Response]) -> Result<Vec<Change<Row>>> {
    let mut changes = Vec::new();
    for page in pages {
        changes.extend(page.parse::<ChangePage<Row>>()?.changes);
    }
    Ok(changes)
}

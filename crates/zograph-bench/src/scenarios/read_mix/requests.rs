//! The kinds of requests in a mix of reads, and the check of each answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hyper::Method;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::{LogEntry, ReadResponse, Receipt, RetryPolicy};
use crate::dataset::{Group, JsonRow};
use crate::http::{Response, encode_body};
use crate::scenarios::branches::{Fork, measure_merge};
use crate::session::{PAGE_SIZE, ReadKind, Session};
use crate::statistics::Outcome;
use crate::workload::{Change, Write, WriteKind};

/// The pages of a `large` read, which make about 10 MB of JSON.
const LARGE_PAGE_COUNT: usize = 500;
const LOG_PAGE_LENGTH: u64 = 100;
const QUERY_INNER_COUNT: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub(super) enum RequestKind {
    /// A point or a page of the latest version, with a Zipf key.
    #[value(skip)]
    Cheap,
    /// The same, at a uniformly random earlier version.
    Old,
    /// A query that computes for `--query-cpu`.
    Query,
    /// The same page of the latest version every time.
    Hot,
    /// A point or a page with a uniformly random key.
    Uniform,
    /// The newest page of the log.
    Log,
    /// The newest log entry, and then the diff of that commit.
    Diff,
    /// 500 pages in one request, whose answer has about 10 MB.
    Large,
    /// A fork of `main`, its log and a read of it.
    Fork,
    /// A fork, a commit of 1,000 rows on it, and its merge into `main`.
    Merge,
}

/// A response to a request, and when it arrived. `None` if the request was refused or got none.
type Answer = Option<(Response, Instant)>;

#[derive(Deserialize)]
struct LogPage {
    commits: Vec<LogEntry>,
}

/// Sends the requests of a mix.
pub(super) struct MixClient {
    session: Arc<Session>,
    /// Each kind besides `Cheap`, with its percentage.
    shares: Vec<(RequestKind, f64)>,
    policy: RetryPolicy,
    /// The first version that has the whole dataset.
    populated_version: u64,
    old_version_count: u64,
    query_outer_count: u64,
}

impl MixClient {
    pub(super) async fn new(
        session: &Arc<Session>,
        options: &super::ReadMixOptions,
    ) -> Result<Arc<Self>> {
        let marker: Receipt = session.api.get("/v1/writes?write_id=setup-marker").await?;
        let mut client = Self {
            session: session.clone(),
            shares: options.shares.clone(),
            policy: RetryPolicy::default(),
            populated_version: marker.version,
            old_version_count: options.old_version_count,
            query_outer_count: 0,
        };
        if client.shares.iter().any(|(kind, _)| *kind == RequestKind::Query) {
            client.query_outer_count = match options.query_steps {
                Some(step_count) => step_count / QUERY_INNER_COUNT,
                None => client.calibrate_query(options.query_cpu).await?,
            };
        }
        client.policy.retries_refusals = options.resend_refused;
        Ok(Arc::new(client))
    }

    pub(super) fn get_query_step_count(&self) -> u64 {
        self.query_outer_count * QUERY_INNER_COUNT
    }

    /// Returns the `outer_count` at which a query takes `cpu_time` longer than an empty one.
    async fn calibrate_query(&self, cpu_time: Duration) -> Result<u64> {
        const OUTER_COUNTS: [u64; 2] = [1, 1001];
        let policy = RetryPolicy { first_server: Some(0), ..self.policy };
        let mut minimums = [Duration::MAX; 2];
        for index in (0..2).cycle().take(10) {
            let body = encode_query(OUTER_COUNTS[index], 0, Some(self.populated_version));
            let start = Instant::now();
            self.session
                .api
                .send(Method::POST, "/v1/query", body, policy)
                .await
                .parse::<Value>()?;
            minimums[index] = minimums[index].min(start.elapsed());
        }
        let difference = minimums[1].saturating_sub(minimums[0]).max(Duration::from_millis(1));
        Ok((cpu_time.div_duration_f64(difference) * (OUTER_COUNTS[1] - OUTER_COUNTS[0]) as f64)
            as u64)
    }

    /// Sends the request of `seed`. Returns its kind, and the time of its answer if it succeeded.
    pub(super) async fn send_request(&self, seed: u64) -> (RequestKind, Option<Instant>) {
        let mut random = SmallRng::seed_from_u64(!seed);
        let mut percentile = random.random_range(0.0..100.0);
        let share = self.shares.iter().find(|(_, percent)| {
            percentile -= percent;
            percentile < 0.0
        });
        let (kind, session) = (share.map_or(RequestKind::Cheap, |it| it.0), &*self.session);
        let group = session.choose_group(ReadKind::Mixed, kind == RequestKind::Uniform, seed);
        let result = match kind {
            RequestKind::Cheap | RequestKind::Uniform => Ok(self.read_group(group, None).await),
            RequestKind::Hot => {
                Ok(self.read_group(session.choose_group(ReadKind::Page, true, 0), None).await)
            }
            RequestKind::Old => {
                let latest = self.get_min_version().max(self.populated_version);
                let oldest =
                    latest.saturating_sub(self.old_version_count).max(self.populated_version);
                Ok(self.read_group(group, Some(random.random_range(oldest..=latest))).await)
            }
            RequestKind::Query => self.run_query(seed >> 40).await,
            RequestKind::Log => self.read_log(LOG_PAGE_LENGTH).await.map(|it| it.map(|it| it.1)),
            RequestKind::Diff => self.read_diff().await,
            RequestKind::Large => self.read_many_pages(&mut random).await,
            RequestKind::Fork => Fork::create(session).await.map(|_| Some(Instant::now())),
            RequestKind::Merge => measure_merge(session)
                .await
                .map(|merge| merge.result.is_success().then(Instant::now)),
        };
        let report_error =
            |error| session.add_violation(format!("wrong answer: {kind:?}: {error:#}"));
        (kind, result.map_err(report_error).ok().flatten())
    }

    async fn call_server(&self, method: Method, path: &str, body: Bytes) -> Answer {
        let response = self.session.api.send(method, path, body, self.policy).await.result.ok()?;
        (!response.is_retryable()).then(|| (response, Instant::now()))
    }

    async fn read_group(&self, group: Group, version: Option<u64>) -> Option<Instant> {
        let allowed_versions = self.session.get_allowed_versions(version);
        let body = self.session.encode_read(group, version);
        let (response, time) = self.call_server(Method::POST, "/v1/read", body).await?;
        self.session.record_read(group, 1, allowed_versions, &response).then_some(time)
    }

    fn check_fresh(&self, version: u64, min_version: u64) -> Result<()> {
        ensure!(version >= min_version, "version {version} is older than {min_version}");
        Ok(())
    }

    fn get_min_version(&self) -> u64 {
        *self.session.get_allowed_versions(None).start()
    }

    async fn read_many_pages(&self, random: &mut SmallRng) -> Result<Option<Instant>> {
        let session = &self.session;
        let groups = [(); LARGE_PAGE_COUNT]
            .map(|()| session.choose_group(ReadKind::Page, false, random.random()));
        let requests = groups.map(|it| session.workload.dataset.build_read_request(it, PAGE_SIZE));
        let (body, min_version) =
            (encode_body(&json!({"requests": &requests[..]})), self.get_min_version());
        let Some((response, time)) = self.call_server(Method::POST, "/v1/read", body).await else {
            return Ok(None);
        };
        let ReadResponse::<JsonRow> { version, results } = response.parse()?;
        self.check_fresh(version, min_version)?;
        ensure!(results.len() == groups.len(), "the response has {} results", results.len());
        for (group, page) in groups.into_iter().zip(results) {
            session.record_rows(group, version, &page.rows);
        }
        Ok(Some(time))
    }

    /// `offset` differs between requests, so that they go to all followers.
    async fn run_query(&self, offset: u64) -> Result<Option<Instant>> {
        let (body, min_version) =
            (encode_query(self.query_outer_count, offset, None), self.get_min_version());
        let Some((response, time)) = self.call_server(Method::POST, "/v1/query", body).await else {
            return Ok(None);
        };
        let result: Value = response.parse()?;
        self.check_fresh(result["version"].as_u64().unwrap_or(0), min_version)?;
        let expected_sum = self.query_outer_count
            * (offset * QUERY_INNER_COUNT + QUERY_INNER_COUNT * (QUERY_INNER_COUNT + 1) / 2);
        ensure!(result["rows"] == json!([[expected_sum]]), "{result}, expected {expected_sum}");
        Ok(Some(time))
    }

    /// Returns the newest entry of a page of `length` entries.
    async fn read_log(&self, length: u64) -> Result<Option<(LogEntry, Instant)>> {
        let (path, min_version) = (format!("/v1/log?limit={length}"), self.get_min_version());
        let Some((response, time)) = self.call_server(Method::GET, &path, Bytes::new()).await
        else {
            return Ok(None);
        };
        let LogPage { commits } = response.parse()?;
        let newest = commits.first().context("the log is empty")?.clone();
        self.check_fresh(newest.version, min_version)?;
        let expected_versions = (1..=newest.version).rev().take(length as usize);
        ensure!(commits.iter().map(|it| it.version).eq(expected_versions), "the page has a gap");
        Ok(Some((newest, time)))
    }

    /// A small commit gives its file a new revision, so that row is the whole diff of the table.
    async fn read_diff(&self) -> Result<Option<Instant>> {
        let Some((LogEntry { version, write_id }, _)) = self.read_log(1).await? else {
            return Ok(None);
        };
        let path = format!("/v1/diff?table=File&from_version={}&to_version={version}", version - 1);
        let Some((response, time)) = self.call_server(Method::GET, &path, Bytes::new()).await
        else {
            return Ok(None);
        };
        let (diff, workload): (Value, _) = (response.parse()?, &self.session.workload);
        let write = Write::parse_id(&write_id).filter(|write| write.kind == WriteKind::Small);
        if let Some(&Change::Upsert(group, member)) =
            write.map(|write| workload.generate_changes(write)).unwrap_or_default().first()
        {
            let rows = diff["changes"].as_array().into_iter().flatten().map(|it| &it["after"]);
            let expected_row = json!(workload.dataset.build_row(group, member));
            ensure!(rows.eq([&expected_row]), "{diff}, expected {expected_row}");
        }
        Ok(Some(time))
    }
}

fn encode_query(outer_count: u64, offset: u64, version: Option<u64>) -> Bytes {
    let query = format!(
        "UNWIND range(1, $count) AS a UNWIND range(1, {QUERY_INNER_COUNT}) AS b RETURN sum(b + $offset)"
    );
    let parameters = json!({"count": outer_count, "offset": offset});
    encode_body(&json!({"query": query, "parameters": parameters, "version": version}))
}

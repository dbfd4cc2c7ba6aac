//! Sends calls to servers and records them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use zograph::query::{QueryRequest, QueryResponse};
use zograph::{
    Database, Error, ErrorCode, MAIN_BRANCH, ReadOperation, ReadRequest, ReadResponse, Result,
    WriteStatusRequest,
};

use super::rows::RowReader;
use super::{Call, Change, Moment, Query, Request, Response, WorkloadOptions};
use crate::environment::{Cluster, Random, Server};

/// Every commit and status call must be answered within this time.
const RESPONSE_TIMEOUT_MS: u64 = 25_000;

/// More rows than a scanned table has, and few enough for a read to be forwarded.
const FULL_PAGE_LENGTH: usize = 500;

/// The clients' shared view of a cluster.
pub struct Session {
    pub cluster: Arc<Cluster>,
    pub options: WorkloadOptions,
    calls: Mutex<Vec<Call>>,
    next_number: AtomicU64,
    pub(super) has_raised_retention: AtomicBool,
    /// Locked while a backup runs or is checked.
    pub(super) copied_versions: tokio::sync::Mutex<super::backup::CopiedVersions>,
}

impl Session {
    /// Creates the database and its tables, with every server racing to be the creator.
    pub async fn start(cluster: Arc<Cluster>, options: WorkloadOptions) -> Arc<Self> {
        let session = Self {
            cluster,
            options,
            calls: Mutex::default(),
            next_number: AtomicU64::new(1),
            has_raised_retention: AtomicBool::new(false),
            copied_versions: Default::default(),
        };
        let cluster = &session.cluster;
        let creations: Vec<_> = (0..cluster.count_servers())
            .map(|index| {
                cluster.get_server(index).call(|database| async move {
                    while database.create_main().await.is_err() {
                        sleep(Duration::from_millis(100)).await;
                    }
                })
            })
            .collect();
        for creation in creations {
            let _ = creation.await;
        }
        let (server, change) = (cluster.choose_server(), Change::CreateTables);
        while !matches!(
            session.write(&server, MAIN_BRANCH, "tables", &change, None).await,
            Some(Ok(_))
        ) {
            sleep(Duration::from_millis(100)).await;
        }
        while session.options.retention_s.is_some()
            && !session.set_retention(&server, session.options.retention_s).await
        {
            sleep(Duration::from_millis(100)).await;
        }
        Arc::new(session)
    }

    /// The run's generator.
    pub fn random(&self) -> &Random {
        self.cluster.simulator.random()
    }

    /// Returns a number that no other call returns.
    pub fn generate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Relaxed)
    }

    /// Returns the history so far.
    pub fn list_calls(&self) -> Vec<Call> {
        self.calls.lock().clone()
    }

    pub(super) fn filter_calls<T>(&self, filter: impl FnMut(&Call) -> Option<T>) -> Vec<T> {
        self.calls.lock().iter().filter_map(filter).collect()
    }

    /// Sends a write, which the server drops after `cancel_after`. `None` means no response.
    pub async fn write(
        &self,
        server: &Server,
        branch: &'static str,
        write_id: &str,
        change: &Change,
        cancel_after: Option<Duration>,
    ) -> Option<Result<Response>> {
        let (write_id, change) = (write_id.to_owned(), change.clone());
        let index = self.begin_call(
            branch,
            Request::Write { write_id: write_id.clone(), change: change.clone() },
        );
        let author = format!("author-{}", self.random().sample_index(3));
        let is_timed = matches!(change, Change::Commit { .. } | Change::Statement(_))
            && !change.may_open_job();
        let write = move |database: Database| async move {
            let response =
                change.send(database.with_author(author), branch, write_id, index.to_string());
            timeout(cancel_after.unwrap_or(Duration::MAX), response).await.ok()
        };
        let outcome = server.call(write).await.ok().flatten();
        self.end_call(index, outcome, is_timed.then_some(server))
    }

    /// Asks for the status of a write ID, which fences it if it is not committed.
    pub async fn get_status(
        &self,
        server: &Server,
        branch: &'static str,
        write_id: &str,
        cancel: bool,
    ) -> Option<Result<Response>> {
        let index =
            self.begin_call(branch, Request::Status { write_id: write_id.to_owned(), cancel });
        let request =
            WriteStatusRequest { branch: branch.into(), write_id: write_id.into(), cancel };
        let status =
            server.call(|database| async move { database.get_write_status(request).await });
        let outcome = status.await.ok().map(|status| status.map(Response::Status));
        self.end_call(index, outcome, Some(server))
    }

    /// Reads every row. With `page_length`, later pages go to other servers after a delay.
    pub async fn read(
        &self,
        server: &Server,
        branch: &'static str,
        version: Option<u64>,
        page_length: Option<usize>,
    ) -> Option<Result<Response>> {
        let index = self.begin_call(branch, Request::Read { version });
        let outcome = self.read_pages(server.clone(), branch, version, page_length).await;
        self.end_call(index, outcome, None)
    }

    /// Runs a query that only reads.
    pub async fn run_query(
        &self,
        server: &Server,
        branch: &'static str,
        version: Option<u64>,
        query: Query,
    ) -> Option<Result<Response>> {
        let index = self.begin_call(branch, Request::Query { query, version });
        let request = QueryRequest { branch: branch.into(), version, ..query.to_request() };
        let response = server.call(|database| async move { database.query(request).await });
        let convert = |QueryResponse { version, rows, .. }| Response::Answered { version, rows };
        self.end_call(index, response.await.ok().map(|response| response.map(convert)), None)
    }

    async fn read_pages(
        &self,
        mut server: Server,
        branch: &'static str,
        version: Option<u64>,
        page_length: Option<usize>,
    ) -> Option<Result<Response>> {
        let limit = page_length.unwrap_or(FULL_PAGE_LENGTH);
        let mut reader = RowReader::new(self.generate_key(), self.options.filler_count, limit);
        let mut first_version = None;
        loop {
            let requests =
                reader.operations.iter().map(|(_, operation)| operation.clone()).collect();
            let request =
                ReadRequest { branch: branch.into(), version, requests, ..Default::default() };
            let uses_json = self.random().sample_bool(0.75);
            let response = server.call(|database| send_read(database, request, uses_json));
            let response = match response.await.ok()? {
                Ok(response) => response,
                Err(error) => return Some(Err(error)),
            };
            let mut results = response.results.into_iter();
            reader.operations.retain_mut(|(index, operation)| {
                let Some(result) = results.next() else { return false };
                reader.records[*index].extend(result.rows);
                if let ReadOperation::Scan { cursor, .. } | ReadOperation::Edges { cursor, .. } =
                    operation
                {
                    cursor.clone_from(&result.next_cursor);
                }
                result.next_cursor.is_some()
            });
            let version = *first_version.get_or_insert(response.version);
            if reader.operations.is_empty() {
                let report = |message: &String| {
                    self.cluster
                        .simulator
                        .report_violation(format!("{branch} at version {version}: {message}"));
                };
                let rows = reader.finish().inspect_err(report).ok()?;
                return Some(Ok(Response::Rows { version, rows }));
            }
            sleep(self.random().sample_duration(1..=3000)).await;
            server = self.cluster.choose_server();
        }
    }

    fn capture_moment(&self, version: u64) -> Moment {
        Moment { time_ms: self.cluster.simulator.get_time_ms(), version }
    }

    /// Records the start of a call, and returns its index.
    pub fn begin_call(&self, branch: &'static str, request: Request) -> usize {
        let mut calls = self.calls.lock();
        tracing::info!(index = calls.len(), branch, ?request, "call");
        let start = self.capture_moment(self.cluster.store.get_version(branch));
        calls.push(Call { branch, request, start, outcome: None });
        calls.len() - 1
    }

    /// Checks the response time too if `timed_server` is given, and was not paused.
    pub fn end_call(
        &self,
        index: usize,
        outcome: Option<Result<Response>>,
        timed_server: Option<&Server>,
    ) -> Option<Result<Response>> {
        tracing::info!(index, ?outcome, "response");
        let simulator = &self.cluster.simulator;
        let call = &mut self.calls.lock()[index];
        let store = &self.cluster.store;
        let end = self.capture_moment(store.get_published_version(call.branch));
        if let Some(version) = outcome.as_ref().and_then(|it| it.as_ref().ok()?.get_version()) {
            store.record_observed_version(call.branch, version);
        }
        let duration_ms = end.time_ms - call.start.time_ms;
        if duration_ms > RESPONSE_TIMEOUT_MS
            && timed_server.is_some_and(|server| {
                !simulator.was_paused_since(server.process, call.start.time_ms)
            })
        {
            simulator.report_violation(format!("call {index} took {duration_ms} ms: {call:?}"));
        }
        call.outcome = outcome.clone().map(|outcome| (end, outcome));
        outcome
    }
}

/// With `uses_json`, takes the path of the HTTP server, which may forward the read.
async fn send_read(
    database: Database,
    request: ReadRequest,
    uses_json: bool,
) -> Result<ReadResponse> {
    if !uses_json {
        return database.read(request).await;
    }
    serde_json::from_slice(&database.read_json(request).await?).map_err(|error| {
        Error::new(ErrorCode::Damaged, format!("cannot decode the response: {error}"))
    })
}

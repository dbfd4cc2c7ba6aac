//! A client behind an unreliable proxy.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use zograph::{ErrorCode, Result};

use super::{Action, Change, Response, Session, Statement};
use crate::environment::ProcessId;

const PROXY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_SEND_COUNT: usize = 4;

struct Client {
    session: Arc<Session>,
    /// Calls that the client has stopped waiting for. Their outcomes are still recorded.
    abandoned_calls: Vec<oneshot::Receiver<Option<Result<Response>>>>,
}

/// Performs up to `action_count` actions before `end`, and returns when every call has ended.
pub async fn run_client(session: Arc<Session>, action_count: usize, end: Instant) {
    let mut client = Client { session: session.clone(), abandoned_calls: Vec::new() };
    let random = session.random();
    for _ in 0..action_count {
        sleep(random.sample_duration(1..=session.options.max_think_time_ms)).await;
        client.wait_for_server().await;
        match random.choose_weighted(&session.options.actions) {
            Some(action) if Instant::now() < end => client.perform_action(action).await,
            _ => break,
        }
    }
    for call in client.abandoned_calls {
        let _ = call.await;
    }
}

impl Client {
    fn sample_fault(&self) -> bool {
        self.session.random().sample_bool(self.session.options.fault_probability)
    }

    async fn wait_for_server(&self) {
        let cluster = &self.session.cluster;
        while cluster.simulator.has_crashed(cluster.choose_server().process) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn perform_action(&mut self, action: Action) {
        let session = self.session.clone();
        match action {
            Action::ReadLatest | Action::ReadVersion => {
                let (branch, version) = session.choose_read_target();
                let version = (action == Action::ReadVersion).then_some(version);
                let page_length = session.random().sample_bool(0.2).then_some(4);
                session.read(&session.cluster.choose_server(), branch, version, page_length).await;
            }
            Action::Query => {
                let (branch, version) = session.choose_read_target();
                let version = session.random().sample_bool(0.3).then_some(version);
                let server = session.cluster.choose_server();
                session.run_query(&server, branch, version, session.generate_query()).await;
            }
            Action::CrossMerge => {
                for (branch, change) in session.generate_cross_merges() {
                    self.perform_write(branch, change).await;
                }
            }
            Action::RaiseRetention => session.raise_retention().await,
            Action::Pin => session.create_pin().await,
            Action::Compact | Action::Collect | Action::Backup => {
                let job = async move {
                    match action {
                        Action::Backup => session.run_backup().await,
                        _ => session.run_maintenance_job(action).await,
                    }
                    None
                };
                self.abandoned_calls
                    .push(self.session.cluster.simulator.spawn(ProcessId::ENVIRONMENT, job));
            }
            _ => {
                let (branch, change) = session.generate_write(action);
                self.perform_write(branch, change).await;
            }
        }
    }

    /// Follows the documented advice for each error, and sometimes repeats a decided write.
    async fn perform_write(&mut self, branch: &'static str, mut change: Change) {
        let session = self.session.clone();
        let (random, cluster) = (session.random(), &session.cluster);
        let write_id = format!("write-{}", session.generate_number());
        for _ in 0..MAX_SEND_COUNT {
            if self.sample_fault() {
                self.abandoned_calls.push(self.send_write(branch, &write_id, &change));
            }
            let mut call = self.send_write(branch, &write_id, &change);
            let wait_timeout =
                if self.sample_fault() { random.sample_duration(1..=3000) } else { PROXY_TIMEOUT };
            let outcome = match timeout(wait_timeout, &mut call).await {
                Ok(outcome) => outcome.ok().flatten(),
                Err(_) => {
                    self.abandoned_calls.push(call);
                    None
                }
            };
            if outcome.as_ref().is_some_and(Result::is_ok) && random.sample_bool(0.2) {
                session.read(&cluster.choose_server(), branch, None, None).await;
            }
            let is_decided = outcome
                .is_some_and(|outcome| !outcome.is_err_and(|error| is_retryable(error.code)));
            self.wait_for_server().await;
            if is_decided && !random.sample_bool(0.1) {
                return;
            }
            match random.sample_index(8) {
                0..=2 => {
                    let cancel = random.sample_bool(0.5);
                    session.get_status(&cluster.choose_server(), branch, &write_id, cancel).await;
                }
                3 => change = session.generate_commit(branch),
                _ => sleep(random.sample_duration(1..=500)).await,
            }
        }
    }

    fn send_write(
        &self,
        branch: &'static str,
        write_id: &str,
        change: &Change,
    ) -> oneshot::Receiver<Option<Result<Response>>> {
        let (session, write_id, change) =
            (self.session.clone(), write_id.to_owned(), change.clone());
        let sample_delay =
            |max_ms| self.sample_fault().then(|| session.random().sample_duration(1..=max_ms));
        let (proxy_delay, cancel_after) = (sample_delay(40_000), sample_delay(2000));
        self.session.cluster.simulator.spawn(ProcessId::ENVIRONMENT, async move {
            sleep(proxy_delay.unwrap_or_default()).await;
            let server = session.choose_process(matches!(
                change,
                Change::Load { .. }
                    | Change::Statement(Statement::CreateIndex { .. } | Statement::Job(_))
            ));
            session.write(&server, branch, &write_id, &change, cancel_after).await
        })
    }
}

fn is_retryable(code: ErrorCode) -> bool {
    use ErrorCode::{OutcomeUnknown, Throttled, Unavailable, WriteInProgress};
    matches!(code, Throttled | Unavailable | WriteInProgress | OutcomeUnknown)
}

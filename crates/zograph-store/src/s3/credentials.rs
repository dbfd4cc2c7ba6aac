//! Temporary credentials whose refresh neither fails nor delays requests while the old ones work.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::http::iterate_sources;
use crate::error_log::ErrorLog;
use crate::request::BASE_TIMEOUT;
use crate::{Runtime, StoreError};

/// Bounds the load on the source while it fails.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Requests wait this long for a refresh before they use credentials that may have expired.
const MAX_REFRESH_WAIT: Duration = Duration::from_secs(1);

type FetchResult = Result<Arc<AwsCredential>, Arc<object_store::Error>>;

/// Ages of the credentials, counted from the start of their fetch.
#[derive(Clone, Copy)]
pub(super) struct Lifetime {
    /// A request starts a refresh in the background.
    pub(super) refresh_age: Duration,
    /// A request waits briefly for the refresh.
    pub(super) doubtful_age: Duration,
    /// A request waits for the refresh, and fails with it.
    pub(super) max_age: Duration,
}

impl Lifetime {
    /// For a provider of `object_store`, which has its own cache and hides the expiry. It starts to
    /// fail five minutes before the expiry if its source is down, so only the store can tell
    /// whether the last credentials are still valid.
    pub(super) const UNKNOWN: Self = Self {
        refresh_age: Duration::from_secs(1),
        doubtful_age: Duration::from_secs(2),
        max_age: Duration::MAX,
    };
}

#[derive(Clone)]
struct Refresh {
    started_at: Instant,
    result: Shared<BoxFuture<'static, FetchResult>>,
}

#[derive(Default)]
struct State {
    credential: Option<(Arc<AwsCredential>, Instant)>,
    /// The refresh that is running, or else the last one if it has failed.
    refresh: Option<Refresh>,
    /// The start of the first refresh that has not succeeded.
    failing_since: Option<Instant>,
}

/// Keeps the last credentials of `source`.
pub(super) struct CachedCredentials {
    source: AwsCredentialProvider,
    lifetime: Lifetime,
    state: Arc<Mutex<State>>,
    errors: Arc<ErrorLog>,
}

/// Lets several requests fail with one error, and keeps its sources for classification.
#[derive(Debug, thiserror::Error)]
#[error("cannot get credentials")]
struct SharedError(#[source] Arc<object_store::Error>);

pub(super) fn create_error(
    source: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: source.into() }
}

impl CachedCredentials {
    pub(super) fn new(source: AwsCredentialProvider, lifetime: Lifetime) -> Self {
        let errors = Arc::new(ErrorLog::new("credentials"));
        Self { source, lifetime, state: Arc::default(), errors }
    }

    /// Makes the next request fetch new credentials, unless `credential` has been replaced already.
    pub(super) fn discard_credential(&self, credential: &Arc<AwsCredential>) {
        self.state.lock().credential.take_if(|(cached, _)| Arc::ptr_eq(cached, credential));
    }

    /// The refresh is a task of its own, so that it outlives the request that started it.
    fn start_refresh(&self) -> Refresh {
        let (source, state, errors) =
            (self.source.clone(), self.state.clone(), self.errors.clone());
        let started_at = Instant::now();
        let fetch = async move {
            let result = timeout(BASE_TIMEOUT, source.get_credential()).await;
            let result = result.map_err(create_error).flatten().map_err(Arc::new);
            match &result {
                Ok(credential) => {
                    let credential = Some((credential.clone(), started_at));
                    *state.lock() = State { credential, ..State::default() };
                }
                Err(error) => {
                    let cause = iterate_sources(&**error).last().map(ToString::to_string);
                    let message =
                        format!("cannot refresh the credentials: {}", cause.unwrap_or_default());
                    errors.record_error(&StoreError::unavailable(message));
                }
            }
            result
        };
        let result = fetch.boxed().shared();
        Runtime::system().spawn(result.clone()).detach();
        Refresh { started_at, result }
    }
}

impl fmt::Debug for CachedCredentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CachedCredentials")
    }
}

#[async_trait]
impl CredentialProvider for CachedCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let Lifetime { refresh_age, doubtful_age, max_age } = self.lifetime;
        let (cached, refresh, failing_since) = {
            let mut state = self.state.lock();
            let cached = state.credential.as_ref().map(|(it, time)| (it.clone(), time.elapsed()));
            let cached = match cached.filter(|(_, age)| *age < max_age) {
                Some((credential, age)) if age < refresh_age => return Ok(credential),
                cached => cached,
            };
            // Without credentials, the backoff of the failing requests bounds the retries.
            let min_interval = if cached.is_some() { MIN_RETRY_INTERVAL } else { Duration::ZERO };
            state.refresh.take_if(|it| {
                it.result.peek().is_some() && it.started_at.elapsed() >= min_interval
            });
            let refresh = state.refresh.get_or_insert_with(|| self.start_refresh()).clone();
            let failing_since = *state.failing_since.get_or_insert(refresh.started_at);
            (cached, refresh, failing_since)
        };
        let Some((credential, age)) = cached else {
            return refresh.result.await.map_err(|error| create_error(SharedError(error)));
        };
        let wait = MAX_REFRESH_WAIT.saturating_sub(failing_since.elapsed());
        if age >= doubtful_age
            && !wait.is_zero()
            && let Ok(Ok(refreshed)) = timeout(wait, refresh.result).await
        {
            return Ok(refreshed);
        }
        Ok(credential)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use tokio::time::sleep;

    use super::*;

    /// Answers call `index` after `script[index]` seconds, and fails if that is odd.
    #[derive(Debug)]
    struct ScriptedSource(Vec<u64>, AtomicU32);

    #[async_trait]
    impl CredentialProvider for ScriptedSource {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let index = self.1.fetch_add(1, Ordering::Relaxed);
            let delay_s = self.0[index as usize];
            sleep(Duration::from_secs(delay_s)).await;
            let credential =
                AwsCredential { key_id: index.to_string(), secret_key: String::new(), token: None };
            if delay_s % 2 == 1 { Err(create_error("injected")) } else { Ok(Arc::new(credential)) }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failing_or_hanging_source_neither_fails_nor_keeps_delaying_requests() {
        let source = Arc::new(ScriptedSource(vec![1, 0, 0, 3600, 1, 0, 1], AtomicU32::new(0)));
        let lifetime = Lifetime { max_age: Duration::from_secs(1000), ..Lifetime::UNKNOWN };
        let credentials = CachedCredentials::new(source, lifetime);
        for (idle_s, expected_key, expected_wait_s) in [
            (0, None, 1),
            (0, Some("1"), 0),
            (60, Some("2"), 0),
            (60, Some("2"), 1),
            (1, Some("2"), 0),
            (60, Some("2"), 0),
            (60, Some("2"), 0),
            (1, Some("5"), 0),
            (1000, None, 1),
        ] {
            sleep(Duration::from_millis(idle_s * 999)).await;
            sleep(Duration::from_secs(idle_s / 1000 * 2)).await;
            let start = Instant::now();
            let key = credentials.get_credential().await.ok().map(|it| it.key_id.clone());
            assert_eq!(
                (key.as_deref(), start.elapsed().as_secs()),
                (expected_key, expected_wait_s)
            );
        }
    }
}

//! Checks secrets against a copy of the stored tokens whose age is bounded.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_store::Store;

use super::Principal;
use super::tokens::{SecretHash, StoredTokens, hash_secret, read_tokens};

/// An older copy is never used, which bounds the delay of a revocation.
const MAX_AGE: Duration = Duration::from_secs(5);
/// The interval of background reads, which keep requests from waiting for the store.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Background reads stop after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the store requests that unknown secrets cause.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(250);

/// Maps bearer secrets to principals.
pub(crate) struct Authenticator {
    store: Store,
    cache: Mutex<Cache>,
    /// The start time and the result of the last read. Locked during a read.
    last_read: tokio::sync::Mutex<Option<(Instant, Result<()>)>>,
}

#[derive(Default)]
struct Cache {
    principals: HashMap<SecretHash, Arc<Principal>>,
    /// The source of `principals`. Its revision alone repeats if the object is deleted or restored.
    tokens: StoredTokens,
    /// When the read that returned `principals` started.
    read_time: Option<Instant>,
    /// The time of the last request, while the background task runs.
    request_time: Option<Instant>,
}

impl Authenticator {
    pub(crate) fn new(store: Store) -> Arc<Self> {
        Arc::new(Self { store, cache: Mutex::default(), last_read: Default::default() })
    }

    /// Returns the holder of `secret`. A token is valid as soon as its creation has returned.
    pub(crate) async fn authenticate(self: &Arc<Self>, secret: &str) -> Result<Arc<Principal>> {
        let (hash, now) = (hash_secret(secret), Instant::now());
        {
            let mut cache = self.cache.lock();
            if cache.request_time.replace(now).is_none() {
                tokio::spawn(self.clone().refresh_until_idle());
            }
            if cache.read_time.is_some_and(|time| now < time + MAX_AGE)
                && let Some(principal) = cache.principals.get(&hash)
            {
                return Ok(principal.clone());
            }
        }
        self.refresh_cache(now).await?;
        let principal = self.cache.lock().principals.get(&hash).cloned();
        principal.ok_or_else(|| {
            Error::new(ErrorCode::Unauthenticated, "the bearer token is unknown or revoked")
        })
    }

    async fn refresh_until_idle(self: Arc<Self>) {
        loop {
            sleep(REFRESH_INTERVAL).await;
            if self
                .cache
                .lock()
                .request_time
                .take_if(|time| time.elapsed() > IDLE_TIMEOUT)
                .is_some()
            {
                return;
            }
            if let Err(error) = self.refresh_cache(Instant::now()).await {
                tracing::warn!(%error, "cannot read the tokens");
            }
        }
    }

    /// Waits for a read that starts at or after `min_start_time`. Concurrent callers share it.
    async fn refresh_cache(&self, min_start_time: Instant) -> Result<()> {
        let mut last_read = self.last_read.lock().await;
        match &*last_read {
            Some((start_time, result)) if *start_time >= min_start_time => return result.clone(),
            Some((start_time, _)) => sleep_until(*start_time + MIN_READ_INTERVAL).await,
            None => {}
        }
        let start_time = Instant::now();
        let result = read_tokens(&self.store).await.map(|tokens| {
            let is_changed = tokens != self.cache.lock().tokens;
            let entries = tokens
                .by_name
                .values()
                .map(|(hash, token)| (*hash, Arc::new(Principal::new(&token.name, &token.grants))));
            let principals = is_changed.then(|| entries.collect());
            let mut cache = self.cache.lock();
            if let Some(principals) = principals {
                (cache.principals, cache.tokens) = (principals, tokens);
            }
            cache.read_time = Some(start_time);
        });
        *last_read = Some((start_time, result.clone()));
        result
    }
}

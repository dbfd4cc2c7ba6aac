//! Checks secrets against a copy of the stored tokens whose age is bounded.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use zograph_commit::{Error, ErrorCode, Node, Result};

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
/// After the copy has expired, requests without a token wait for a new one for this long in all.
const MAX_ANONYMOUS_WAIT: Duration = Duration::from_secs(1);

/// Maps bearer secrets to principals.
pub(crate) struct Authenticator {
    node: Node,
    cache: Mutex<Cache>,
    /// The start time and the result of the last read. Locked during a read.
    last_read: tokio::sync::Mutex<Option<(Instant, Result<()>)>>,
}

#[derive(Default)]
struct Cache {
    /// Each with the Unix time in milliseconds at which it expires.
    principals: HashMap<SecretHash, (Arc<Principal>, u64)>,
    /// The source of `principals`. Its revision alone repeats if the object is deleted or restored.
    tokens: StoredTokens,
    /// When the read that returned `principals` started.
    read_time: Option<Instant>,
    /// The time of the last request, while the background task runs.
    request_time: Option<Instant>,
    /// Whether the database has had a token. Revoking the last one does not open it again.
    has_seen_token: bool,
    /// When a request without a token first found the copy expired.
    expiry_seen_at: Option<Instant>,
}

impl Cache {
    fn is_fresh(&self, now: Instant) -> bool {
        self.read_time.is_some_and(|time| now < time + MAX_AGE)
    }
}

impl Authenticator {
    pub(crate) fn new(node: Node) -> Arc<Self> {
        Arc::new(Self { node, cache: Mutex::default(), last_read: Default::default() })
    }

    /// Returns the holder of `secret`. A token is valid as soon as its creation has returned.
    pub(crate) async fn authenticate(self: &Arc<Self>, secret: &str) -> Result<Arc<Principal>> {
        let (hash, now) = (hash_secret(secret), Instant::now());
        let find_entry = |cache: &Cache| cache.principals.get(&hash).cloned();
        let mut entry = {
            let cache = self.record_request(now);
            find_entry(&cache).filter(|_| cache.is_fresh(now))
        };
        if entry.is_none() {
            self.refresh_cache(now).await?;
            entry = find_entry(&self.cache.lock());
        }
        let message = match entry {
            Some((principal, expiry_ms))
                if expiry_ms == u64::MAX || self.node.store().estimate_clock_ms() < expiry_ms =>
            {
                return Ok(principal);
            }
            Some((principal, _)) => format!("the bearer token {} has expired", principal.name),
            None => "the bearer token is unknown or revoked".to_owned(),
        };
        Err(Error::new(ErrorCode::Unauthenticated, message))
    }

    /// Returns whether a token has ever been created for the database.
    ///
    /// If the tokens cannot be read again, the answer is that of the last read: a store outage must
    /// not end the metrics and the cached reads of a database that has no tokens.
    pub(crate) async fn has_issued_token(self: &Arc<Self>) -> Result<bool> {
        let now = Instant::now();
        let deadline = {
            let mut cache = self.record_request(now);
            if cache.has_seen_token || cache.is_fresh(now) {
                return Ok(cache.has_seen_token);
            }
            cache.read_time.map(|_| *cache.expiry_seen_at.get_or_insert(now) + MAX_ANONYMOUS_WAIT)
        };
        match deadline {
            None => self.refresh_cache(now).await?,
            Some(deadline) if now < deadline => {
                _ = timeout_at(deadline, self.refresh_cache(now)).await
            }
            Some(_) => {}
        }
        Ok(self.has_seen_token())
    }

    /// Like `has_issued_token`, from the last read however old it is.
    pub(crate) fn has_seen_token(&self) -> bool {
        self.cache.lock().has_seen_token
    }

    /// Records a token that this process has created, so that it takes effect here at once.
    pub(crate) fn record_new_token(&self) {
        self.cache.lock().has_seen_token = true;
    }

    /// Reads the tokens, so that the first request does not wait for them.
    pub(crate) async fn load_tokens(&self) -> Result<()> {
        self.refresh_cache(Instant::now()).await
    }

    /// Keeps the background reads running, and returns the cache.
    fn record_request(self: &Arc<Self>, now: Instant) -> MutexGuard<'_, Cache> {
        let mut cache = self.cache.lock();
        if cache.request_time.replace(now).is_none() {
            tokio::spawn(self.clone().refresh_until_idle());
        }
        cache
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

    /// Changed tokens, or their absence, may be those of a database that has replaced this one.
    async fn read_own_tokens(&self) -> Result<StoredTokens> {
        let tokens = read_tokens(self.node.store()).await?;
        if tokens != self.cache.lock().tokens {
            self.node.check_database().await?;
        }
        Ok(tokens)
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
        let result = self.read_own_tokens().await.map(|tokens| {
            let is_changed = tokens != self.cache.lock().tokens;
            let entries = tokens.by_name.values().map(|(hash, token)| {
                let principal = Arc::new(Principal::new(&token.name, &token.grants));
                (*hash, (principal, token.parse_expiry_ms()))
            });
            let principals = is_changed.then(|| entries.collect());
            let mut cache = self.cache.lock();
            cache.has_seen_token |= tokens.has_been_edited();
            if let Some(principals) = principals {
                (cache.principals, cache.tokens) = (principals, tokens);
            }
            (cache.read_time, cache.expiry_seen_at) = (Some(start_time), None);
        });
        *last_read = Some((start_time, result.clone()));
        result
    }
}

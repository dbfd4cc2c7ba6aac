//! The sender of a request. Handlers reach the database only through its rights checks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::Extensions;
use axum::http::request::Parts;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::time::sleep;
use zograph::{Database, RequestMemory};
use zograph_commit::{Error, ErrorCode, Result};

use super::admission::Permit;
use super::error::ApiError;
use crate::access::{Credential, Principal, Right};
use crate::service::State;

const MAX_LOGGED_QUERY_BYTES: usize = 4096;
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_millis(500);

fn truncate_text(text: &str, max_bytes: usize) -> String {
    text[..text.floor_char_boundary(max_bytes)].to_owned()
}

/// An authenticated and admitted request. It counts as in flight until its last clone and its
/// response are dropped.
#[derive(Clone)]
pub(crate) struct Caller(Arc<Context>);

struct Context {
    state: Arc<State>,
    credential: Credential,
    permit: Arc<Permit>,
    may_have_effect: AtomicBool,
    has_large_body: AtomicBool,
    write: OnceLock<WriteIdentity>,
    /// The write ID of a token change, which has no branch.
    token_write_id: OnceLock<Option<String>>,
    /// The first branch that the handler has named.
    branch: OnceLock<String>,
    query: OnceLock<String>,
}

/// What logs and `outcome_unknown` errors say about a write.
pub(crate) struct WriteIdentity {
    pub(crate) branch: String,
    pub(crate) write_id: String,
}

impl Caller {
    pub(crate) fn new(state: Arc<State>, credential: Credential, permit: Permit) -> Self {
        let (may_have_effect, has_large_body, write, branch, query) = Default::default();
        Self(Arc::new(Context {
            state,
            credential,
            permit: Arc::new(permit),
            may_have_effect,
            has_large_body,
            write,
            token_write_id: OnceLock::new(),
            branch,
            query,
        }))
    }

    pub(crate) fn record_large_body(&self) {
        self.0.has_large_body.store(true, Ordering::Relaxed);
    }

    /// Runs `step` of the request's handler. Converting, encoding and dropping a large parsed body
    /// cannot yield, so the runtime's other tasks then move to another thread.
    pub(crate) fn run_step<T>(&self, step: impl FnOnce() -> T) -> T {
        let must_move = self.0.has_large_body.load(Ordering::Relaxed)
            && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread;
        if must_move { tokio::task::block_in_place(step) } else { step() }
    }

    pub(crate) fn from_extensions(extensions: &Extensions) -> Result<Self> {
        let caller = extensions.get::<Self>().cloned();
        caller.ok_or_else(|| Error::new(ErrorCode::Unauthenticated, "the request has no caller"))
    }

    /// Returns the database, with the caller as author, if the caller has `right` on `branch`.
    pub(crate) fn authorize_branch(&self, right: Right, branch: &str) -> Result<Database> {
        self.0.branch.get_or_init(|| truncate_text(branch, 256));
        self.authorize_scope(right, Some(branch))
    }

    /// The same for an operation that affects every branch.
    pub(crate) fn authorize_all_branches(&self, right: Right) -> Result<Database> {
        self.authorize_scope(right, None)
    }

    /// Checks the write right, and generates `write_id` if it is `None`, so that the request's
    /// log line and a timeout can name it.
    pub(crate) fn authorize_write(
        &self,
        branch: &str,
        write_id: &mut Option<String>,
    ) -> Result<Database> {
        self.authorize_branch(Right::Write, branch)?;
        self.authorize_row_write(branch, write_id)
    }

    /// The same for a write whose result the committer checks against the caller's row rights.
    pub(crate) fn authorize_row_write(
        &self,
        branch: &str,
        write_id: &mut Option<String>,
    ) -> Result<Database> {
        let database = self.authorize_branch(Right::WriteRows, branch)?;
        let write_id = write_id.get_or_insert_with(|| database.generate_write_id());
        self.0.write.get_or_init(|| WriteIdentity {
            branch: format!("{branch:.256}"),
            write_id: format!("{write_id:.256}"),
        });
        Ok(database)
    }

    /// Returns the database with the caller as author and its read right as the read filter. It
    /// checks no branch that a request names, so only a listing may use it directly.
    pub(crate) fn get_filtered_database(&self) -> Database {
        match self.0.credential.get_principal() {
            Some(principal) => self.0.state.restrict_database(principal.clone()),
            None => self.0.state.database.clone(),
        }
    }

    /// Returns `None` for a request without a token, which has every right.
    pub(crate) fn get_principal(&self) -> Option<&Principal> {
        self.0.credential.get_principal().map(Arc::as_ref)
    }

    /// Fails if the caller has lost its rights since the request's headers arrived.
    pub(crate) async fn check_credential(&self) -> Result<()> {
        self.0.state.authenticator.check_credential(&self.0.credential).await
    }

    /// Waits until the caller has lost its rights, unless it has submitted a change by then.
    pub(crate) async fn wait_for_revocation(&self) -> Error {
        loop {
            sleep(REVOCATION_CHECK_INTERVAL).await;
            // Boxed, because few requests run for so long.
            if let Err(error) = Box::pin(self.check_credential()).await
                && error.code == ErrorCode::Unauthenticated
                && !self.may_have_effect()
            {
                return error;
            }
        }
    }

    fn authorize_scope(&self, right: Right, branch: Option<&str>) -> Result<Database> {
        if let Some(principal) = self.get_principal() {
            principal.check_right(right, branch)?;
        }
        self.0.may_have_effect.fetch_or(right > Right::Read, Ordering::Relaxed);
        Ok(self.get_filtered_database())
    }

    pub(crate) fn get_state(&self) -> &Arc<State> {
        &self.0.state
    }

    pub(crate) fn get_author(&self) -> Option<&str> {
        self.get_principal().map(|principal| &*principal.name)
    }

    pub(crate) fn get_write(&self) -> Option<&WriteIdentity> {
        self.0.write.get()
    }

    pub(crate) fn record_token_write_id(&self, write_id: Option<String>) {
        self.0.token_write_id.get_or_init(|| write_id);
    }

    /// Adds the recorded write ID of a token change to an `error` that is `OutcomeUnknown`.
    pub(crate) fn add_token_write_id(&self, error: Error) -> Error {
        match self.0.token_write_id.get() {
            Some(Some(write_id)) if error.code == ErrorCode::OutcomeUnknown => {
                error.with_details(serde_json::json!({ "write_id": write_id }))
            }
            _ => error,
        }
    }

    /// Returns the branch that the request writes, or else the first that it names.
    pub(crate) fn get_branch(&self) -> Option<&str> {
        self.get_write().map(|write| &write.branch).or(self.0.branch.get()).map(String::as_str)
    }

    /// Keeps the start of a statement's text for the log.
    pub(crate) fn record_query(&self, text: &str) {
        self.0.query.get_or_init(|| truncate_text(text, MAX_LOGGED_QUERY_BYTES));
    }

    pub(crate) fn get_query(&self) -> Option<&str> {
        self.0.query.get().map(String::as_str)
    }

    pub(crate) fn get_permit(&self) -> &Arc<Permit> {
        &self.0.permit
    }

    /// Returns whether the handler has obtained a right to change anything.
    pub(crate) fn may_have_effect(&self) -> bool {
        self.0.may_have_effect.load(Ordering::Relaxed)
    }

    /// Returns the error of a request whose handler was stopped by `cause`. It is a refusal only
    /// if the handler never obtained a right to change anything.
    pub(crate) fn build_interruption_error(&self, cause: &str) -> Error {
        match self.get_write() {
            Some(WriteIdentity { branch, write_id }) => {
                let message = format!("{cause}; write {write_id} may have been committed");
                Error::new(ErrorCode::OutcomeUnknown, message)
                    .with_details(serde_json::json!({"branch": branch, "write_id": write_id}))
            }
            None if self.may_have_effect() => {
                let message = format!("{cause}; it may have taken effect");
                self.add_token_write_id(Error::new(ErrorCode::OutcomeUnknown, message))
            }
            None => Error::new(ErrorCode::Unavailable, cause),
        }
    }
}

impl RequestMemory for Caller {
    fn reserve_bytes(&self, byte_count: usize) -> Result<()> {
        // The response to a change is never refused.
        if self.may_have_effect() {
            self.0.permit.force_reservation(|old_bytes| old_bytes + byte_count);
            return Ok(());
        }
        self.0.permit.start_read_response();
        self.0.permit.reserve_bytes(byte_count)
    }

    fn shrink_to(&self, byte_count: usize) {
        self.0.permit.force_reservation(|old_bytes| old_bytes.min(byte_count));
    }
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, ApiError> {
        Ok(Self::from_extensions(&parts.extensions)?)
    }
}

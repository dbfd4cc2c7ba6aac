//! Requests for the lease of a job's conflict keys. They have no effect on the branch, and without a
//! lease an attempt only fails, so their errors are ignored.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use zograph_commit::{ErrorCode, MAX_LEASE_DURATION, Result, Transaction, WriteError};
use zograph_store::{Task, boxed_future};

use super::{conflict_keys::ConflictKeys, request_catch_up};
use crate::Database;
use crate::payload::{PayloadKind, decode_payload};
use crate::write::WriteOptions;

/// Two renewals in a row can fail before a lease expires.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// The pause after a request that could not wait for the lease of another job.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A lease lasts twice as long as the last attempt took, plus this time.
const LEASE_MARGIN: Duration = Duration::from_secs(2);

/// Evaluates a request for a lease, given without its first byte. It never commits.
pub(crate) fn evaluate_lease(payload: &[u8], transaction: &mut Transaction) -> Result<Bytes> {
    let (keys, duration, is_exclusive): (Arc<ConflictKeys>, Duration, bool) =
        decode_payload(payload)?;
    keys.list_trees().for_each(|tree| transaction.watch_writes(tree, keys.clone()));
    transaction.request_lease(duration);
    if is_exclusive {
        transaction.make_lease_exclusive();
    }
    Err(request_catch_up())
}

/// Repeats the request for a lease, until its duration has passed or this value is dropped.
pub(super) struct LeaseRenewal {
    task: Task<()>,
    /// Locked while a request is in flight.
    request_lock: Arc<Mutex<()>>,
}

impl LeaseRenewal {
    /// Waits for the request in flight, which has the write ID of the plan and must not overlap it.
    pub(super) async fn stop_requests(self) {
        let _guard = self.request_lock.lock().await;
        drop(self.task);
    }
}

/// Takes a lease of `keys` for an attempt like the last, which took `attempt_time`. If it
/// `is_exclusive`, waits for the leases of all other jobs. Returns its renewal if it needs one.
#[boxed_future]
pub(super) async fn acquire_lease(
    database: &Database,
    options: WriteOptions,
    keys: &Arc<ConflictKeys>,
    attempt_time: Duration,
    is_exclusive: bool,
) -> Option<LeaseRenewal> {
    // Writes wait for an attempt that fits into one lease, and are refused only beside a longer one.
    let max_duration =
        if attempt_time > MAX_LEASE_DURATION { Duration::MAX } else { MAX_LEASE_DURATION };
    let duration = (2 * attempt_time + LEASE_MARGIN).min(max_duration);
    let [first_payload, payload] =
        [is_exclusive, false].map(|it| PayloadKind::Lease.encode_plan(&(keys, duration, it)));
    // A lease lets the writes pass that were admitted before it. The reply to the second request
    // follows their publication, so the next snapshot has them.
    for payload in [&first_payload, &payload] {
        while let Err(WriteError::Refused(error) | WriteError::Undecided(error)) =
            database.submit_write(options.clone(), payload.clone()).await
            && error.code == ErrorCode::Throttled
        {
            sleep(RETRY_DELAY).await;
        }
    }
    if duration <= MAX_LEASE_DURATION {
        return None;
    }
    let (deadline, request_lock) = (Instant::now() + duration, Arc::new(Mutex::new(())));
    let (sender, shared_lock) = (database.clone(), Arc::clone(&request_lock));
    let task = database.store().runtime().spawn(async move {
        while Instant::now() + MAX_LEASE_DURATION < deadline {
            sleep(RENEWAL_INTERVAL).await;
            let _guard = shared_lock.lock().await;
            _ = sender.submit_write(options.clone(), payload.clone()).await;
        }
    });
    Some(LeaseRenewal { task, request_lock })
}

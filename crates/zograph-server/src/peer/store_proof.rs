//! Proves that two processes use the same store, and not a store and its copy.
//!
//! A copy has the same peer secret and database ID, and heads that name the committers of the
//! original. No URL or inode number tells them apart either. So each process writes an object
//! with a random name, and its peers must find it in their own store. The copy can have the objects
//! of the original's processes, but the original has none of the copy's, so both ends must look.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::Instant;
use zograph_store::{Result, Store, StoreError};

/// Objects under `probes/` are deleted as abandoned after an hour.
const RENEWAL_AGE: Duration = Duration::from_secs(30 * 60);

const PROOF_PREFIX: &str = "probes/";
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_LISTED_COUNT: usize = 10_000;

/// The proofs of the last listing. Without it, the first call of each of hundreds of peers to a new
/// committer would wait for a get.
#[derive(Default)]
struct Listing {
    keys: BTreeSet<String>,
    started_at: Option<Instant>,
}

/// This process's object, which serves all its connections.
pub(super) struct StoreProof {
    store: Store,
    /// The nonce in the object's key, and when it was written.
    current: Mutex<Option<(u64, Instant)>>,
    listing: Arc<parking_lot::Mutex<Listing>>,
}

fn format_key(nonce: u64) -> String {
    format!("{PROOF_PREFIX}{nonce:016x}")
}

impl StoreProof {
    pub(super) fn new(store: Store) -> Self {
        Self { store, current: Mutex::default(), listing: Arc::default() }
    }

    /// Returns the nonce of the object, which is written if there is none, or if it is old or has
    /// `rejected_nonce`.
    pub(super) async fn prepare_nonce(&self, rejected_nonce: Option<u64>) -> Result<u64> {
        let mut current = self.current.lock().await;
        if let Some((nonce, write_time)) = *current
            && write_time.elapsed() < RENEWAL_AGE
            && Some(nonce) != rejected_nonce
        {
            return Ok(nonce);
        }
        let nonce = rand::random();
        self.store.put_immutable(&format_key(nonce), Bytes::from_static(b"zograph probe")).await?;
        if let Some((replaced_nonce, _)) = current.replace((nonce, Instant::now())) {
            let store = self.store.clone();
            tokio::spawn(async move { store.delete(vec![format_key(replaced_nonce)]).await });
        }
        Ok(nonce)
    }

    /// Like [`verify_nonce`](Self::verify_nonce), for a process that hundreds of peers may call.
    pub(super) async fn verify_client_nonce(&self, nonce: u64) -> Result<bool> {
        if self.listing.lock().keys.contains(&format_key(nonce)) {
            return Ok(true);
        }
        self.start_due_listing();
        self.verify_nonce(nonce).await
    }

    /// Whether the process that sent `nonce` has written to this process's store.
    pub(super) async fn verify_nonce(&self, nonce: u64) -> Result<bool> {
        match self.store.get(&format_key(nonce)).await {
            Ok(_) => Ok(true),
            Err(StoreError::NotFound { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn start_due_listing(&self) {
        let started_at = &mut self.listing.lock().started_at;
        if started_at.is_some_and(|time| time.elapsed() < MIN_LISTING_INTERVAL) {
            return;
        }
        *started_at = Some(Instant::now());
        let (store, listing) = (self.store.clone(), self.listing.clone());
        tokio::spawn(async move {
            // After a failure, each proof is read by a get.
            if let Ok(objects) = store.list_page(PROOF_PREFIX, None, MAX_LISTED_COUNT).await {
                listing.lock().keys = objects.into_iter().map(|object| object.key).collect();
            }
        });
    }

    /// Deletes the object. A later connection writes another.
    pub(super) async fn delete_object(&self) -> Result<()> {
        let current = self.current.lock().await.take();
        self.store.delete(current.map(|(nonce, _)| format_key(nonce)).into_iter().collect()).await
    }
}

#[cfg(test)]
mod tests {
    use zograph_store::Runtime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_listing_verifies_the_proofs_that_exist_and_no_other() {
        let store = Store::in_memory(Runtime::system());
        let create_proof =
            async || StoreProof::new(store.clone()).prepare_nonce(None).await.unwrap();
        let nonces = futures::future::join_all((0..50).map(|_| create_proof())).await;
        let verifier = StoreProof::new(store.clone());
        for &nonce in &nonces {
            assert!(verifier.verify_client_nonce(nonce).await.unwrap());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(store.get_statistics().get.request_count, 1);
        assert!(verifier.verify_client_nonce(create_proof().await).await.unwrap());
        assert!(!verifier.verify_client_nonce(!nonces[0]).await.unwrap());
        assert_eq!(store.get_statistics().list.request_count, 1);
    }
}

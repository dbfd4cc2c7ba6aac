//! Proves that two processes use the same store, and not a store and its copy.
//!
//! A copy has the same peer secret and database ID, and heads that name the committers of the
//! original. No URL or inode number tells them apart either. So a calling process writes an object
//! with a random name, and the called process must find it in its own store.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::Instant;
use zograph_store::{Result, Store, StoreError};

/// Objects under `probes/` are deleted as abandoned after an hour.
const RENEWAL_AGE: Duration = Duration::from_secs(30 * 60);

/// This process's object, which serves all its connections.
pub(super) struct StoreProof {
    store: Store,
    /// The nonce in the object's key, and when it was written.
    current: Mutex<Option<(u64, Instant)>>,
}

fn format_key(nonce: u64) -> String {
    format!("probes/{nonce:016x}")
}

impl StoreProof {
    pub(super) fn new(store: Store) -> Self {
        Self { store, current: Mutex::default() }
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

    /// Whether the process that sent `nonce` has written to this process's store.
    pub(super) async fn verify_nonce(&self, nonce: u64) -> Result<bool> {
        match self.store.get(&format_key(nonce)).await {
            Ok(_) => Ok(true),
            Err(StoreError::NotFound { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Deletes the object. A later connection writes another.
    pub(super) async fn delete_object(&self) -> Result<()> {
        let current = self.current.lock().await.take();
        self.store.delete(current.map(|(nonce, _)| format_key(nonce)).into_iter().collect()).await
    }
}

//! Puts objects at the rate of the link to the destination.

use bytes::Bytes;
use zograph_store::{Store, StoreError, TransferWindow};

/// A larger put is slow because of its size, and a hedge would only take its bandwidth.
const MAX_HEDGED_BYTES: u64 = 64 << 10;

pub(super) struct Uploader {
    store: Store,
    window: TransferWindow,
}

impl Uploader {
    pub(super) fn new(store: Store) -> Self {
        Self { store, window: TransferWindow::default() }
    }

    pub(super) async fn put_object(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        let byte_count = bytes.len() as u64;
        let put = async {
            let is_stored = byte_count > MAX_HEDGED_BYTES
                && self.store.put_once(key, bytes.clone()).await.is_ok();
            if is_stored { Ok(()) } else { self.store.put_immutable(key, bytes).await }
        };
        self.window.run_transfer(byte_count, put).await
    }
}

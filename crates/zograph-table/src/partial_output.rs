//! Deletes the files of a flush or a merge that has failed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Result, TableStore};

/// A put that was in flight at the failure can follow the deletion, which is repeated after this time.
const LATE_PUT_DELAY: Duration = Duration::from_secs(1);

/// The keys of the files whose uploads have started.
pub(crate) type UploadedKeys = Arc<Mutex<Vec<String>>>;

impl TableStore {
    /// Runs `write` on a handle of its own. If it fails, the files that it has uploaded through that
    /// handle are deleted in the background. Repeated tries would otherwise fill a store that is
    /// short of space, and keep it full.
    pub(crate) async fn delete_output_on_error<T, F: Future<Output = Result<T>>>(
        &self,
        write: impl FnOnce(Self) -> F,
    ) -> Result<T> {
        let uploaded_keys = UploadedKeys::default();
        let mut tables = self.clone();
        tables.1.uploaded_keys = Some(uploaded_keys.clone());
        write(tables).await.inspect_err(|_| {
            let (store, keys) = (self.store().clone(), std::mem::take(&mut *uploaded_keys.lock()));
            // Garbage collection removes the files that remain.
            let deletion = async move {
                if !keys.is_empty() && store.delete(keys.clone()).await.is_ok() {
                    sleep(LATE_PUT_DELAY).await;
                    drop(store.delete(keys).await);
                }
            };
            self.runtime().spawn(deletion).detach();
        })
    }
}

//! The backend for a local directory that several processes share.

mod claim;
mod files;
mod listing;
mod mounts;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::Instant;

use self::files::{Condition, Files};
use crate::backend::check_range;
use crate::key::{check_key, check_prefix};
use crate::{
    Backend, ETag, ListPage, Object, Result, Runtime, StoreClock, StoreError, SwapOutcome,
};

/// A store whose objects are the files under one directory of a local POSIX file system.
///
/// Writes are atomic and durable, and conditional puts are atomic between processes. No lock is
/// held, so a paused or killed process delays nobody. A key cannot also be the directory of another
/// key: `a` and `a/b` cannot both exist.
pub struct DirectoryBackend {
    files: Arc<Files>,
    clock: Arc<StoreClock>,
    runtime: Runtime,
}

impl DirectoryBackend {
    /// Opens the store at `root`, creating the directory if it is missing.
    pub async fn open(root: PathBuf, runtime: Runtime) -> Result<Self> {
        let files_runtime = runtime.clone();
        let open_files = move || {
            Files::open(&root, files_runtime).map_err(|error| {
                let message = format!("cannot use the directory {root:?}: {error}");
                match is_denial(&error) {
                    true => StoreError::denied(message),
                    false => StoreError::configuration(message),
                }
            })
        };
        let files = runtime.run_blocking(open_files).await?;
        Ok(Self { files: Arc::new(files), clock: Arc::default(), runtime })
    }

    /// Runs `operation` on a blocking thread, and names `key` in its error.
    async fn run_operation<T: Send + 'static>(
        &self,
        key: &str,
        operation: impl FnOnce(&Files, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (files, owned_key) = (self.files.clone(), key.to_owned());
        self.runtime.run_blocking(move || operation(&files, &owned_key)).await.map_err(|error| {
            let message = format!("{}: {error}", self.files.root.join(key).display());
            match error.kind() {
                _ if is_denial(&error) => StoreError::denied(message),
                ErrorKind::IsADirectory | ErrorKind::NotADirectory | ErrorKind::CrossesDevices => {
                    StoreError::configuration(message)
                }
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                    StoreError::out_of_space(message)
                }
                _ => StoreError::unavailable(message),
            }
        })
    }

    /// Like [`Self::run_operation`], and then samples the clock, as a response from S3 does.
    async fn run_clocked_operation<T: Send + 'static>(
        &self,
        key: &str,
        operation: impl FnOnce(&Files, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let start = Instant::now();
        let run = |files: &Files, key: &str| Ok((operation(files, key)?, files.read_clock_ms()));
        let (output, time_ms) = self.run_operation(key, run).await?;
        if let Ok(time_ms) = time_ms {
            self.clock.record_file_time(time_ms, start);
        }
        Ok(output)
    }

    async fn read_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
        token: Option<String>,
    ) -> Result<ListPage> {
        check_prefix(prefix)?;
        let start_after = start_after.unwrap_or_default().to_owned();
        self.run_clocked_operation(prefix, move |files, prefix| {
            let page = listing::list_page(&files.root, prefix, &start_after, limit, token)?;
            files.check_root().map(|()| page)
        })
        .await
    }

    async fn write_object(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<bool> {
        check_key(key)?;
        self.run_clocked_operation(key, move |files, key| {
            files.write_object(key, &bytes, &condition)
        })
        .await
    }
}

fn is_denial(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

#[async_trait]
impl Backend for DirectoryBackend {
    fn is_directory(&self) -> bool {
        true
    }

    fn get_clock(&self) -> Arc<StoreClock> {
        self.clock.clone()
    }

    async fn get(&self, key: &str) -> Result<Object> {
        check_key(key)?;
        let object = self.run_operation(key, Files::read_durable_object).await?;
        object.ok_or_else(|| StoreError::not_found(key))
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        check_key(key)?;
        let owned_range = range.clone();
        let found =
            self.run_operation(key, |files, key| files.read_range(key, owned_range)).await?;
        let (object_size, bytes) = found.ok_or_else(|| StoreError::not_found(key))?;
        check_range(key, &range, object_size).map(|()| bytes)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.write_object(key, bytes, Condition::Always).await.map(drop)
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        let etag = ETag::from_content(&bytes);
        match self.write_object(key, bytes, Condition::HasETag(expected.cloned())).await {
            Ok(true) => SwapOutcome::Applied(etag),
            Ok(false) => SwapOutcome::Rejected,
            Err(error) => SwapOutcome::Unknown(error),
        }
    }

    async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<ListPage> {
        self.read_page(prefix, start_after, limit, None).await
    }

    async fn continue_listing(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
        continuation_token: &str,
    ) -> Result<ListPage> {
        self.read_page(prefix, start_after, limit, Some(continuation_token.to_owned())).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        keys.iter().try_for_each(|key| check_key(key))?;
        let keys = keys.to_vec();
        self.run_operation("", move |files, _| files.delete_objects(&keys)).await
    }

    /// A second copy would only queue behind the first on the same disk.
    fn benefits_from_hedging(&self) -> bool {
        false
    }
}

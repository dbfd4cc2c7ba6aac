//! Opening a store from its URL.

use std::path::PathBuf;
use std::sync::Arc;

use crate::boxed_future;
use crate::{Backend, DirectoryBackend, Result, Runtime, S3Backend, Store, StoreError};

/// The settings of [`Store::open`].
#[derive(Clone, Debug, Default)]
pub struct StoreOptions {
    /// Allows credentials from the instance or container metadata service when the environment
    /// has none.
    pub instance_credentials: bool,
    /// Accepts a store that applies a put with `If-Match` to a missing key, as MinIO 2025-01-20 does.
    /// It is off because a delayed put can then replace a lost head with an old one, which hides the
    /// loss of later commits. Turn it on only for a store that cannot be upgraded. See
    /// `journal/bug-if-match-on-missing-key.md`.
    pub allow_unsafe_if_match: bool,
    /// Accepts a store that can apply the conditional put of a disconnected client after a later
    /// one, as MinIO does. It is off because a killed committer can then erase acknowledged commits.
    /// Turn it on only to back a database up to another store, or for data that may be lost. See
    /// `journal/bug-two-heads-with-one-sequence-on-minio.md`.
    pub allow_non_atomic_puts: bool,
}

impl Store {
    /// Opens `s3://bucket/prefix`, or a directory, which is created if it is missing.
    ///
    /// S3 settings come from the `AWS_*` environment variables. A store that ignores put conditions
    /// is refused.
    #[boxed_future]
    pub async fn open(url: &str, options: &StoreOptions, runtime: Runtime) -> Result<Self> {
        let store = Self::connect(url, options, runtime).await?;
        store.check_put_conditions().await?;
        Ok(store)
    }

    /// Like [`Store::open`], without the check, so that the caller's first reads can overlap it.
    /// The caller must not write before [`Store::check_put_conditions`] has succeeded.
    #[boxed_future]
    pub async fn connect(url: &str, options: &StoreOptions, runtime: Runtime) -> Result<Self> {
        let backend: Arc<dyn Backend> = match url.split_once("://") {
            Some(("s3", _)) => {
                let variables = std::env::vars_os().filter_map(|(name, value)| {
                    Some((name.into_string().ok()?, value.into_string().ok()?))
                });
                Arc::new(S3Backend::new(url, variables, options)?)
            }
            Some(("file", path)) if path.starts_with('/') => {
                Arc::new(DirectoryBackend::open(PathBuf::from(path), runtime.clone()).await?)
            }
            None if !url.is_empty() && !url.starts_with("s3:") => {
                Arc::new(DirectoryBackend::open(PathBuf::from(url), runtime.clone()).await?)
            }
            _ => {
                return Err(StoreError::configuration(format!(
                    "unsupported store URL {url:?}: expected s3://BUCKET/PREFIX or a directory path"
                )));
            }
        };
        Ok(Self::new(backend, runtime))
    }

    /// Wraps `backend`, refuses it if it ignores put conditions, and samples its clock.
    #[boxed_future]
    pub async fn open_backend(backend: Arc<dyn Backend>, runtime: Runtime) -> Result<Self> {
        let store = Self::new(backend, runtime);
        store.check_put_conditions().await?;
        Ok(store)
    }
}
